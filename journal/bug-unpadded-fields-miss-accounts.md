# Ids without the zeros of an inner field missed their accounts

`bank13/unpadded_fields_miss_accounts`, found by a model testing input files. Release 0.2 has it too.

- **Symptom.** No label of `30-162-8` applied to the account `30-000162-8`, and there was no error.
- **Cause.** The check of spellings padded only the front of an id.
- **Fix.** It also pads and unpads each field. Loose matching keeps inner zeros, so the error asks for one spelling in all files.
- **Cost.** Two more spellings per sampled id.
- **Open,** an expected failure, and the script's last case. A stated `id_matching` switches the check off, so under loose matching the ids
  still miss each other. No key can join them: `30-000162-8` must equal `300001628`, and `30-162-8` must equal `301628`. A refusal would need the
  accounts' fields, which loose matching does not store. It has not been built.
- **Test.** `tests/graph/test_misspelled_ids.py::test_fields_with_other_padding_are_refused`.
