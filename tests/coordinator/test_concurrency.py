import asyncio

from fedspectra.coordinator.concurrency import CoalescedCall, GradualSignal, MemoryBudget


async def test_coalesced_caller_never_gets_a_call_that_started_before_it():
    events, started = [], asyncio.Event()

    async def record_call():
        events.append("call")
        started.set()
        await asyncio.sleep(0)

    call = CoalescedCall(record_call)
    runner, first = asyncio.create_task(call.run()), asyncio.create_task(call())
    await started.wait()
    await asyncio.gather(first, call(), call(), call())
    runner.cancel()
    assert events == ["call", "call"]


async def test_memory_budget_admits_in_order_and_survives_cancellation():
    budget, admitted, release = MemoryBudget(10), [], asyncio.Event()

    async def hold(name, byte_count):
        async with budget.reserve(byte_count):
            admitted.append(name)
            await release.wait()

    sizes = {"first": 6, "cancelled": 6, "large": 10, "small": 1}
    tasks = {name: asyncio.create_task(hold(name, size)) for name, size in sizes.items()}
    await asyncio.sleep(0.01)
    assert admitted == ["first"]
    tasks["cancelled"].cancel()
    release.set()
    await asyncio.wait(tasks.values())
    await hold("whole", 10)
    assert admitted == ["first", "large", "small", "whole"]


async def test_gradual_signal_wakes_every_waiter_over_several_iterations():
    signal, versions = GradualSignal(), []
    waiters = [asyncio.create_task(signal.wait_until(lambda: versions)) for _ in range(1000)]
    await asyncio.sleep(0)
    waiters.pop(500).cancel()
    versions.append(1)
    notification, done_counts = asyncio.create_task(signal.notify()), []
    for _ in range(20):
        await asyncio.sleep(0)
        done_counts.append(sum(each.done() for each in waiters))
    assert notification.done() and done_counts[-1] == len(waiters)
    assert len(set(done_counts)) > 5
