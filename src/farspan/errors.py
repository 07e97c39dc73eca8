"""The errors that cross process boundaries. Each kind has one HTTP status and one exit code."""

from typing import ClassVar

EXIT_HELD_BACK = 4  # the job committed, but readers get its version only once it is promoted
EXIT_RETRY = 75  # EX_TEMPFAIL: a scheduler should try again later


class FarspanError(Exception):
    """A failure whose message names its cause."""

    status: ClassVar[int] = 500
    exit_code: ClassVar[int] = 1


class BadInput(FarspanError, ValueError):
    """The request or file is wrong, and nothing of it was saved."""

    status = 400
    exit_code = 2


class Unfinished(BadInput):
    """An export lacks files that its writer or copier may yet bring."""

    exit_code = EXIT_RETRY


class Forbidden(FarspanError):
    """The caller's credentials do not allow this."""

    status = 403
    exit_code = 77


class NotFound(FarspanError):
    """The name is unknown at this site."""

    status = 404
    exit_code = 2


class UnknownItem(BadInput, NotFound):
    """A row has an item that the version lacks."""


class Conflict(FarspanError):
    """The id is taken by other content."""

    status = 409
    exit_code = 2


class TooLarge(FarspanError):
    """The request is past a stated limit."""

    status = 413
    exit_code = 2


class Refused(FarspanError):
    """Privacy's cost, the byte cap or the accuracy contract stops the job, and any retry."""

    status = 422
    exit_code = 3


class NotReady(FarspanError):
    """No whole committed version can be served yet."""

    status = 425
    exit_code = EXIT_RETRY


class NotOwnerYet(NotReady):
    """The heir of a dataset can add items only once it has all of the retired owner's."""


class Unavailable(FarspanError):
    """A node, disk or link failed. The request may or may not have taken effect."""

    status = 503
    exit_code = EXIT_RETRY


class Unreachable(Unavailable):
    """Another site that the request needs is down or cut off, so no node here can do better."""


def error_named(kind: str, message: str) -> FarspanError:
    """Rebuild an error from its class name, as it travels on the wire."""
    kinds = {cls.__name__: cls for cls in FarspanError.__subclasses__()}
    kinds[NotOwnerYet.__name__] = NotOwnerYet
    return kinds.get(kind, FarspanError)(message)
