# Changing the rules of a running consortium

**Problem.** Release 0.1 decodes every message strictly, and `verify` recomputed all history with the
present code. So any change of the detector or the weights made stored history look tampered with, and
any new policy field would have stopped every bank.

## Telling the releases apart

| Option | Result |
|---|---|
| A `release` field in the heartbeat | Rejected on reading the code: a 0.1 replica refuses the unknown field and exits |
| A key per replica, written at start-up | Stays behind after a downgrade, so an old replica would count as upgraded |
| That key, written in each heartbeat's transaction | Chosen. The heartbeat is new exactly if both keys have one revision |

## When the head's format changes

The design had the first new commit raise it. We raise it in a transaction of its own, as soon as the
gate opens. Everything that an old replica cannot read (enrollments with new fields, new updates, a
rollback) then depends on one replicated fact, under the same compare-and-swap as any other write, and
not on each replica's opinion of who is alive. The cost: a consortium that has upgraded all replicas
cannot go back even before its next commit.

The 5 s of silence decides only when to switch. A wrong guess stops an old replica, and loses nothing.

## New settings

`min_contributors` and `max_size_share` could have gone in a second document with its own endpoint. It
was less code to keep one `Policy` in the manifest, and to serve banks the prefix of each section that
0.1 knows. For a 0.1 manifest that gives the stored bytes, which a test checks against a frozen header.

## Tests

Frozen replica directories hold expiring certificates and fixed ports, so the tests run commit 6a1ceb8
from the history, and let it write the kits, disks, backup and bank state. Only the run directory is a
stored file. Two wrong guesses on the way:

- The old replica first started the *new* weighing process, because that child ignores the working
  directory. An operator who installs over a running replica meets the same; the guide now says so.
- The first test killed all three replicas and started two. They correctly waited for the third.
