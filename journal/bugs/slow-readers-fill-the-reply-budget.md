# Four slow readers blocked other large replies, and uploads' files had no bound

Found by a model that tested the fix of [one bank stalls the others](one-bank-stalls-the-others.md).

**Symptom.** Four banks that each read another file of 64 MiB slowly made a replica answer 503 to every other large reply but the latest model.
The temporary files of uploads could take 8 bodies per bank.

**Cause.** A reply kept its share of the 256 MiB for as long as its reader made any progress. Nothing counted the files.

**Fix.** A further 128 MiB is lent for 10 s. When that is full too, a new reply displaces content that has been there longer, and its readers get none of it for
10 minutes. So each slow reader delays the others once. The oldest 256 MiB are never displaced: otherwise slow links could abort each other forever.
An upload reserves its file's size in a budget of its bank, 128 MiB, and then in one of the replica, 4 GiB, and waits for both.

**Cost.** None in memory, since 512 MiB was the bound before. Beside a full budget, a large download on a slow link can be aborted once.
It takes 32 banks that each trickle 128 MiB to make other large uploads wait.

**Test.** `tests/coordinator/api/test_slow_banks.py`.
