# The incident log and notifications

**Problem.** The dashboard knew a flag only from a bank's latest entry, so it forgot past ones, and a
restarted replica disagreed with the others about a bank that had been absent for 17 versions.

| Where the log lives | Verdict |
|---|---|
| In the detector state | It would grow without bound, and be stored again with every version |
| In etcd, written with each commit | A vendor's defect opens 40 incidents at once, and a transaction has 128 operations. Backup and restore would need a new section |
| Derived from the manifests, with a local cache | Chosen. It is identical everywhere by construction, and needs no new replicated format |

None of the first two was built. Acknowledgements are audit records, which backup and restore already
carry. The cost: an empty replica reads every manifest before it can answer, so it refuses until then
and the request goes to another replica.

**Webhooks.** One cursor in etcd says up to which version the events were confirmed. The first draft
wrote it only after the first delivery, so an incident that opened and closed while a new receiver was
down would have been lost in a failover. The cursor is now written first. Stalls and outages have no
cursor, because they must be sent when etcd has no majority.

**Refreshing a page.** Replacing elements lost the focus, the selection and the scroll position, and
skipping the refresh while an input had the focus showed old flags. The script now updates nodes in
place. A bank's 42 charts of raw window scores are gone: nobody could act on them, and the incident's
evidence names the same tests in words.
