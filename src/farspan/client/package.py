"""What the small `farspan-reader` package cannot do."""


def check_full_package(method: str) -> None:
    """Name the package to install, and not just the first library that is missing."""
    try:
        import pyarrow  # noqa: F401
    except ModuleNotFoundError as error:
        advice = f"{method} needs the full package: install farspan in place of farspan-reader"
        raise ModuleNotFoundError(advice, name=error.name) from error
