"""Tells which errors of an object store or a disk may pass, for loads, scores and backups alike.

The stores' clients give no `errno`, so their words decide.
"""

import errno
import re

_OUTAGE = (
    r"AWS Error (NETWORK_CONNECTION|SLOW_DOWN|SERVICE_UNAVAILABLE|INTERNAL_FAILURE|THROTTLING"
    r"|REQUEST_TIMEOUT)|(?i:status( code)?:? |Error: )(5\d\d|408|429)\b|[Ee]rror sending request"
    r"|\b(UNAVAILABLE|DEADLINE_EXCEEDED|RESOURCE_EXHAUSTED)\b|Retry policy exhausted|timed out"
    r"|(decoding|request or) response body|Fail to get a new connection|Connection (refused|reset)"
)
_DISK_FAULTS = (errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.EHOSTDOWN)
_DENIED = r"ACCESS_DENIED|PERMISSION_DENIED|Error: 403|AuthorizationPermissionMismatch"


def is_outage(error: BaseException) -> bool:
    """Whether a store's error is one that a retry may mend."""
    return re.search(_OUTAGE, one_line(error)) is not None


def is_disk_fault(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in _DISK_FAULTS


def is_denial(error: OSError) -> bool:
    return isinstance(error, PermissionError) or re.search(_DENIED, str(error)) is not None


def one_line(error: BaseException) -> str:
    """deltalake breaks its messages at each colon, with a coloured arrow."""
    return re.sub(r"\s*\x1b\[31m.\x1b\[0m\s*", ": ", str(error))
