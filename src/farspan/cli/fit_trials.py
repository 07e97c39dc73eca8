"""`farspan fit --evaluate`: the recall of several weightings and k on the caller's own files."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from farspan.cli.common import table
from farspan.cli.progress import Steps
from farspan.errors import Refused
from farspan.specs import Weighting

if TYPE_CHECKING:
    from farspan.client.model import Model
    from farspan.sim.fitting import Inputs

_POWERS = (0, 0), (0.5, 0), (0.5, 0.25), (0.5, 0.5)  # of rows and of items
_HALVINGS = 3  # of k


class Trial(Struct, frozen=True):
    weighting: Weighting
    standardise: bool
    recalls: list[float] | None  # for each k; None if the job was refused
    refusal: str | None = None

    @property
    def options(self) -> str:
        """As on a command line."""
        how, (rows, items) = self.weighting, self.weighting.powers
        words = [
            f"--values {how.values}",
            "--idf" * how.idf,
            f"--row-power {rows:g}" * bool(rows),
            f"--item-power {items:g}" * bool(items),
            f"--row-norm {how.row_norm}" * (how.row_norm != "none"),
            f"--max-norm {how.max_norm:g}" * (how.row_norm == "clip"),
        ]
        return " ".join(filter(None, words)) + ", picks with --standardise" * self.standardise


class Trials(Struct, frozen=True):
    """Each recall is the mean share of a user's hidden items among their `top` picks."""

    top: int
    users: int
    ks: list[int]
    popularity: float
    trials: list[Trial]

    def __str__(self) -> str:
        lines: list[list[object]] = [["popularity", *[f"{self.popularity:.4f}"] * len(self.ks)]]
        best, notes = (self.popularity, "popularity, which no model beat"), []
        for trial in self.trials:
            cells = [f"{recall:.4f}" for recall in trial.recalls or ()]
            lines.append([trial.options, *(cells or ["refused"] * len(self.ks))])
            notes += [f"{trial.options} was refused: {trial.refusal}"] * bool(trial.refusal)
            for k, recall in zip(self.ks, trial.recalls or (), strict=False):
                best = (recall, f"-k {k} {trial.options}") if recall > best[0] else best
        header = [f"recall@{self.top}", *(f"k = {k}" for k in self.ks)]
        basis = f"A fifth of the entries were hidden, and sought for {self.users:,} users."
        return "\n".join([table(header, lines), *notes, f"{basis} The best is {best[1]}."])


def run_trials(
    inputs: "Inputs",
    k: int,
    given: Weighting,
    fit: Callable[["Inputs", Weighting], "Model"],
    steps: Steps,
) -> Trials:
    """One job for each weighting, whose first components stand for the smaller ks."""
    from farspan.sim.held_out import TOP, Split

    split, trials = Split.of(inputs), list[Trial]()
    ks = sorted({max(k >> halvings, 1) for halvings in range(_HALVINGS + 1)})
    weightings = _weightings(given, *split.value_range)
    for done, weighting in enumerate(weightings):
        steps.show("evaluating", done / len(weightings), str(weighting))
        try:
            whole = fit(split.inputs, weighting)
        except Refused as error:
            trials.append(Trial(weighting, False, None, str(error)))
            continue
        for standardise in (False, True)[: 1 + bool(weighting.powers[1])]:
            recalls = [split.recall(whole.truncated(each), standardise) for each in ks]
            trials.append(Trial(weighting, standardise, recalls))
    if all(trial.refusal for trial in trials):
        raise Refused(f"every trial was refused, the first because {trials[0].refusal}")
    steps.show("evaluating", 1.0, "done")
    return Trials(TOP, split.shown.shape[0], ks, split.recall_of_popularity(), trials)


def _weightings(given: Weighting, lowest: float, highest: float) -> list[Weighting]:
    """The given one comes first. Other kinds of values are tried if the values are positive."""
    others = [Weighting(values=given.values, row_power=p, item_power=q) for p, q in _POWERS]
    if 0 < lowest < highest:
        others += [replace(others[-1], values="log1p"), replace(others[-1], values="binary")]
    return list(dict.fromkeys([given, *others]))
