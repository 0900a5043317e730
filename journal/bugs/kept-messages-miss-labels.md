# `serve`'s kept messages missed new labels and features

`serving/kept_messages_miss_new_fraud_labels`. Found by a model testing release 0.4.

**Symptom.** At 600,000 accounts, replies were up to 50% off after 200 new fraud labels, for up to 10 minutes.

**Cause.** Only the changed nodes were encoded again, although a message also reads each partner's label, features and degrees.

**Fix.** The messages of an account's partners are discarded with its own, before the new graph answers. So they are if a part has doubled or halved its degree.
A request encodes a missing message itself.

**Cost.** See [kept-messages.md](../kept-messages.md#changes-two-hops-away).

`serve` has since [stopped keeping messages](kept-messages-miss-their-bound.md), and that entry's test covers this too.
