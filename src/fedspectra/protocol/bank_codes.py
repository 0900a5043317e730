"""The form in which bank codes are compared."""

import re

_NUMBER = re.compile(r"([0-9][0-9-]*)(\.0+)?")
_HEAD_OFFICE_BIC = re.compile(r"([A-Z]{6}[A-Z0-9]{2})XXX")


def normalize_bank_code(code: str) -> str:
    """Return `code` in upper case and without spaces.

    A numeric code also loses its hyphens, its leading zeros and a trailing ".0", which depend on
    the column's type. A BIC loses the branch code XXX, which means the same as none.
    """
    code = "".join(code.split()).upper()
    if number := _NUMBER.fullmatch(code):
        return number[1].replace("-", "").lstrip("0") or "0"
    bic = _HEAD_OFFICE_BIC.fullmatch(code)
    return bic[1] if bic else code
