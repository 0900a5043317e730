# Stale kernels in Numba's cache

## Problem

Numba compiles callees and global constants into a kernel, but validates its cache against the
kernel's own file only. After an upgrade that changed a callee elsewhere, the old code ran: the AUC was
0.54 with the old cache and 0.85 without it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A cache directory per digest of the package | Any edit compiles every kernel again, which takes minutes |
| A digest of each kernel's transitive imports | Nearly the same, because most kernel modules import `Graph` |
| A digest of the function's referenced globals | Misses a callee that is defined after the decorator has run |
| A cache locator or cache subclass | Needs Numba's private classes |
| Follow global names through the source, and put the digest of the files reached into the function's qualified name | Chosen: Numba names its cache files after it, and `cache=True` is all that we call |

## Cost

Following the names of 112 kernels takes 0.26 to 0.40 s per start on a busy machine. A regular
expression in place of the tree traversal took 0.21 s against 0.26 s, and was not kept. The same commit
(adf8bdc) removed the private cache subclass, which had saved 0.25 s per start by not importing Numba's
compiler; 6a1ceb8 has it. Files of outdated digests stay in the cache directory.
