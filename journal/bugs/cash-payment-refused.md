# `serve` refused a cash payment, or scored it wrongly

`serving/cash_payment_cannot_be_scored`. Found by a model testing release 0.4.

**Symptom.** An absent, null or empty endpoint got 400, and "N/A" the score of a payment to a new counterparty.

**Cause.** The server did not apply the ingest's rule that gives each account a cash node.

**Fix.** An empty endpoint gets the key of the other endpoint's cash node.

**Cost.** A request that omits one endpoint by mistake is now scored as cash.

**Test.** `tests/client/scoring/test_serving.py`: `test_cash_payment_scores_as_the_delivered_row`.
