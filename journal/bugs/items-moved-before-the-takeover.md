# Mailbox items moved out of reach before the takeover

Found by a model that tested [the handoff of a substitute's items](items-stranded-at-a-substitute.md), which had caused it.

- **How it showed.** In a cluster with replicas of 0.4, 2 of 8 recipients did not get their items.
- **Cause.** An upgraded replica that held 0.4's single mailbox passed items to their later hosts, where no bank reads before the takeover.
- **Fix.** Items move only after the takeover.
- **Test.** `test_items_stay_in_the_mailbox_of_release_0_4_until_the_takeover`.
