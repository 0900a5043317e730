"""`fedspectra coordinator` that prints its load ten times a second, to find a round's bottleneck.

Run `python -m benchmarks.multi_site.trace coordinator KIT ...`. Sizes are in KB, delays in ms.
"""

import asyncio
import time

from fedspectra.cli.main import main
from fedspectra.coordinator import server
from fedspectra.coordinator.replica import Replica


class TracingReplica(Replica):
    """Observes the replica, and changes nothing."""

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._print_samples())
            await super().run()

    async def _print_samples(self) -> None:
        while True:
            await asyncio.sleep(0.1)
            if self.is_caught_up:
                print(self._format_sample(), flush=True)

    def _format_sample(self) -> str:
        load, state = self.load, self.state
        fields = [
            f"{time.time():.1f} v{state.version} n{len(state.updates)}",
            "S" * bool(state.head.seal) + "L" * self.member.is_leader + "X" * (not self.is_ready),
            *(
                f"{name}{each.active_bytes >> 10}/{int(each.limit) >> 10}+{len(each.waiters)}"
                for name, each in (("u", load.uploads), ("d", load.downloads), ("c", load.copies))
            ),
            f"lag{1000 * load.get_loop_lag():.0f}",
            *(
                f"{1000 * link.estimate_round_trip():.0f}"
                + "i" * link.get_measured_state("inbound")
                + "o" * link.get_measured_state("outbound")
                for link in load.links.values()
            ),
            f"full{load.saturation.duration:.1f}/{load.saturation.get_longest_duration():.1f}",
            "D" * load.is_disk_bound(),
            load.slowness.cause,
        ]
        return " ".join(filter(None, fields))


if __name__ == "__main__":
    server.Replica = TracingReplica
    main()
