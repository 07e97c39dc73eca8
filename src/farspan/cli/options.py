"""Groups of options that several commands share. Each group becomes one argument."""

import functools
import inspect
from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from typer import Option

from farspan.errors import BadInput
from farspan.inputs.options import Format, Quoting, ReadOptions
from farspan.specs import SolverSettings, Weighting, plain_words

T = TypeVar("T")
PRIVACY_COST_HELP = "The largest share of the variance that privacy may cost. 1 accepts any cost."
ROW_BOUND_HELP = (
    "Private jobs scale weighted rows down to this length. Default: the first job picks one."
)
BYTE_UNITS = {"": 1, "k": 10**3, "m": 10**6, "g": 10**9, "ki": 2**10, "mi": 2**20, "gi": 2**30}


@dataclass(frozen=True)
class Group:
    """Marks an argument that `build` makes from options, one for each of its own parameters."""

    build: Callable[..., Any]


def grouped(command: Callable[..., None]) -> Callable[..., None]:
    """Show typer the options of each `Group` argument in its place."""
    parameters: list[inspect.Parameter] = []
    groups = {}
    for parameter in inspect.signature(command).parameters.values():
        match getattr(parameter.annotation, "__metadata__", ()):
            case [Group(build)]:
                members = inspect.signature(build).parameters
                groups[parameter.name] = build, members
                parameters += members.values()
            case _:
                parameters.append(parameter)

    @functools.wraps(command)
    def run(**options: Any) -> None:
        built = {
            name: build(**{member: options.pop(member) for member in members})
            for name, (build, members) in groups.items()
        }
        command(**options, **built)

    keywords = [p.replace(kind=inspect.Parameter.KEYWORD_ONLY) for p in parameters]
    run.__signature__ = inspect.Signature(keywords)  # type: ignore[attr-defined]
    run.__annotations__ = {p.name: p.annotation for p in parameters}
    return run


def checked(kind: type[T], **fields: object) -> T:
    """Build a spec, enforcing the bounds that its constructor does not."""
    try:
        return msgspec.convert(fields, kind, from_attributes=True)
    except msgspec.ValidationError as error:
        name = str(error).rpartition("$.")[2].rstrip("`")
        raise BadInput(f"{name} is {fields.get(name)!r}: {plain_words(error)}") from None


def parse_bytes(text: str) -> int:
    """`1500`, `20MB` or `2GiB` as a number of bytes."""
    number = text.lower().rstrip("kmgib ")
    unit = text.lower()[len(number) :].strip().removesuffix("b")
    try:
        if (size_bytes := round(float(number) * BYTE_UNITS[unit])) > 0:
            return size_bytes
    except (KeyError, ValueError, OverflowError):
        pass
    raise BadInput(f"{text!r} is not a size above zero, such as 500MB or 2GiB")


def _weighting(
    values: Annotated[
        Literal["raw", "binary", "log1p"], Option(help="How values become matrix entries.")
    ] = "raw",
    idf: Annotated[bool, Option("--idf", help="Give rare items more weight.")] = False,
    item_power: Annotated[
        float, Option(metavar="Q", help="Divide an item by its count plus 5 to this power, 0 to 1.")
    ] = 0.0,
    row_power: Annotated[
        float,
        Option(metavar="P", help="Divide a row by its number of items to this power, 0 to 1."),
    ] = 0.0,
    row_norm: Annotated[
        Literal["none", "clip", "unit"], Option(help="Shorten long rows, or scale all to length 1.")
    ] = "none",
    max_norm: Annotated[float, Option(help="The longest row under --row-norm clip.")] = 1.0,
) -> Weighting:
    return checked(Weighting, **locals())


def _solver(
    seed: Annotated[int, Option(help="The seed of the random start.")] = 0,
    method: Annotated[
        Literal["fast", "float32", "textbook"], Option(help="The last two are baselines.")
    ] = "fast",
    rounds: Annotated[
        int | None, Option(help="Run exactly this many rounds, with no promise of accuracy.")
    ] = None,
    loss: Annotated[float, Option(help="The share of exact PCA's variance it may miss.")] = 1e-3,
    centre: Annotated[bool, Option(help="Subtract the mean of all sites' rows.")] = True,
    max_privacy_cost: Annotated[
        float | None, Option(metavar="SHARE", help=f"{PRIVACY_COST_HELP} Default: the model's.")
    ] = None,
) -> SolverSettings:
    return checked(SolverSettings, **locals())


def _reading(
    format: Annotated[Format | None, Option(help="Default: from each file's name.")] = None,
    user_column: Annotated[str | None, Option(help="A name, or a position from 1.")] = None,
    item_column: Annotated[str | None, Option(help="A name, or a position from 1.")] = None,
    value_column: Annotated[
        str | None, Option(help="A name, a position from 1, or none to count lines.")
    ] = None,
    index_base: Annotated[
        int | None, Option(min=0, max=1, help="The first column's number in svmlight and tables.")
    ] = None,
    header: Annotated[
        bool | None, Option("--header/--no-header", help="Whether a CSV file names its columns.")
    ] = None,
    labels: Annotated[
        bool | None,
        Option("--labels/--no-labels", help="Whether svmlight lines start with label[:weight]."),
    ] = None,
    skip_lines: Annotated[int, Option(min=0, help="Top lines to skip in a CSV file.")] = 0,
    delimiter: Annotated[
        str | None, Option(help=r"A CSV file's separator, such as space, '::' or '\001'.")
    ] = None,
    quoting: Annotated[
        Quoting | None, Option(help="How a CSV file writes a quote inside quotes; usually double.")
    ] = None,
    decimal: Annotated[Literal[".", ","] | None, Option(help="A CSV file's decimal mark.")] = None,
    encoding: Annotated[str, Option(help="The encoding of text files.")] = "utf-8-sig",
    verbatim_ids: Annotated[
        bool, Option("--verbatim-ids", help=r"Accept ids that look damaged, like 7.0 or \N.")
    ] = False,
    trust_files: Annotated[
        bool, Option("--trust-files", help="Accept files that may be cut short or written twice.")
    ] = False,
    parts: Annotated[
        int | None, Option(min=1, help="Refuse an export that has another number of data files.")
    ] = None,
    assume_whole: Annotated[
        bool,
        Option(
            "--assume-whole",
            help="No file is missing, so a load may drop up to a tenth of the users.",
        ),
    ] = False,
) -> ReadOptions:
    return checked(ReadOptions, **locals())


WeightingOptions = Annotated[Weighting, Group(_weighting)]
SolverOptions = Annotated[SolverSettings, Group(_solver)]
ReadingOptions = Annotated[ReadOptions, Group(_reading)]
