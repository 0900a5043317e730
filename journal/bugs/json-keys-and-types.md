# JSON keys and typed values are misread

- **Found by** a model testing release 0.4.
- **Symptom.** `Label` beside `label` dropped two thirds of the fraud labels. A part without a null key was refused. With a decimal comma, 10.230 became 10,230. Rounded ids merged 59 payees. `NaN`, a blank part and a file without an extension were refused.
- **Cause.** Every value was read as text, under the keys of one part.
- **Fix and cost.** See [the design](../records-and-spools.md#a-typed-number-in-a-column-of-text). A spool of 0.4 gets its spellings merged, and its `numeric` columns converted.
- **Not covered.** 0.4 spooled a topic's numbers as text, so a decimal comma still applies to those parts.
- **Test.** `tests/tables/test_json_lines.py`; `tests/tables/sources/test_equivalence.py` writes random tables through all eight kinds of source
