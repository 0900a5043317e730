"""A breadth-first search of every sequence with a bounded number of faults and writes.

Starts, elections, joins and partitions are not bounded. The steps check safety. The search checks
progress: unless `World.may_halt`, recovery steps alone must lead to a cluster that commits.
"""

from collections import defaultdict, deque
from collections.abc import Iterator
from typing import NamedTuple

from tests.faults.model import raft
from tests.faults.model.changes import iter_change_steps
from tests.faults.model.faults import iter_fault_steps
from tests.faults.model.state import Replica, Step, ViolationError, World, create_world
from tests.faults.model.supervisor import Supervisors, is_restore_contested


class Bounds(NamedTuple):
    replica_count: int
    write_count: int
    fault_kinds: tuple[str, ...]
    """Per fault, which may occur at any later step, a key of one of the tables in `faults`."""


class SearchResult(NamedTuple):
    state_count: int
    counterexample: list[str]
    """The shortest sequence of steps to a violation, followed by it. Empty if there is none."""


def search_states(bounds: Bounds) -> SearchResult:
    """Visit every state within `bounds`, until one violates a promise."""
    return _Search(bounds).run()


class _Search:
    def __init__(self, bounds: Bounds) -> None:
        self._bounds = bounds
        self._supervisors = Supervisors()
        self._replica_ids: dict[Replica, int] = {}
        self._state_ids: dict[tuple, int] = {}
        self._parents: list[tuple[int, str]] = []
        self._pending: deque[tuple[int, World]] = deque()

    def run(self) -> SearchResult:
        self._add_state(create_world(*self._bounds), 0, "")
        recovery_sources: defaultdict[int, list[int]] = defaultdict(list)
        committing_ids, halted_ids = [], set()
        while self._pending:
            state_id, world = self._pending.popleft()
            try:
                steps = list(self._iter_steps(world))
            except ViolationError as error:
                return self._report_violation(state_id, str(error))
            if any(raft.can_commit_versions(world, each) for each in raft.list_leaders(world)):
                committing_ids.append(state_id)
            elif not (world.may_halt or is_restore_contested(world)):
                halted_ids.add(state_id)
            for step in steps:
                target_id = self._add_state(step.world, state_id, step.description)
                if step.is_recovery and state_id in halted_ids:
                    recovery_sources[target_id].append(state_id)
        while committing_ids:
            source_ids = recovery_sources.pop(committing_ids.pop(), ())
            halted_ids.difference_update(source_ids)
            committing_ids += source_ids
        if halted_ids:
            return self._report_violation(min(halted_ids), "the cluster never commits again")
        return SearchResult(len(self._parents), [])

    def _iter_steps(self, world: World) -> Iterator[Step]:
        yield from raft.iter_raft_steps(world)
        yield from self._supervisors.iter_steps(world)
        yield from iter_change_steps(world)
        yield from iter_fault_steps(world)

    def _add_state(self, world: World, parent_id: int, description: str) -> int:
        """Return the id of `world`, and schedule its visit unless an equivalent state has one."""
        replicas = world.replicas
        if "rollback" not in world.remaining_faults:
            replicas = [replica[:-1] for replica in replicas]  # Without `earlier_disks`.
        ids = self._replica_ids
        key = (*sorted([ids.setdefault(replica, len(ids)) for replica in replicas]), *world[1:])
        state_id = self._state_ids.setdefault(key, len(self._parents))
        if state_id == len(self._parents):
            self._parents.append((parent_id, description))
            self._pending.append((state_id, world))
        return state_id

    def _report_violation(self, state_id: int, violation: str) -> SearchResult:
        descriptions = [violation]
        while state_id:
            state_id, description = self._parents[state_id]
            descriptions.append(description)
        return SearchResult(len(self._parents), descriptions[::-1])
