"""How unusual a row is: its worst of four signals, in deviations above the site's usual rows.

No single signal catches all bots, and bots that were among a version's rows bend its components
to themselves. So three of the four need no components. See journal/anomaly-score.md.
"""

from typing import NamedTuple

import numpy as np

from farspan.parameters import Floats
from farspan.scores.api import OUTLIER_ANOMALY, Norm
from farspan.scores.formulas import Doubles

LEAST_SAMPLE = 96  # of a row's entries; fewer hide faint tastes
NORM_ROWS = 4096  # the first in key-hash order, which is a random sample
_LENGTH_GROUPS, _LEAST_GROUP_ROWS = 4, 100
_MOST_DEVIATIONS = 1e6
_QUARTILE, _DECILE = 0.6745, 1.2816  # the upper ones, in deviations of a normal distribution
_LONGEST_TAIL = 1.25  # a spread by the decile over that by the quartile; beyond, it is of bots
_RATIO_ALLOWANCE = 1
_ITEM_STEP = 0.5  # a mean over n items has a spread of at least this over n


class Signal(NamedTuple):
    least_spread: float  # since all usual rows may be alike
    allowance: float  # in deviations, where honest rows have a long tail too
    by_length: bool  # a mean over items is noisier in a short row
    reason: str  # with the row's figure and the usual one


SIGNALS = (
    Signal(0.25, 1, False, "too many items: {own:,.0f}, where {usual:,.0f} is usual"),
    Signal(0.5, 1, False, "large values: about {own:,.4g} an item, where {usual:,.3g} is usual"),
    Signal(0.05, 0.5, True, "rare items: {ratio:,.1f} times as rare as usual"),
    Signal(0.01, 0, True, "unrelated items: fraud score {raw:.2f}, where {median:.2f} is usual"),
)
ITEMS, VALUES, RARITY, FRAUD, LENGTH = COLUMNS = range(len(SIGNALS) + 1)
"""The columns of a matrix of signals. All but FRAUD are logarithms. NaN is not measured.

LENGTH is no signal. It counts the items that the version has, over which the means are taken.
"""


def norms_of(signals: Doubles) -> tuple[Norm, ...]:
    """By quantiles, which bots hardly move. A signal that no row has makes none unusual."""
    by_length, norms = signals[np.argsort(signals[:, LENGTH], kind="stable")], []
    for column, signal in enumerate(SIGNALS):
        needed = COLUMNS if signal.by_length else [ITEMS, VALUES]
        if not len(rows := by_length[np.isfinite(by_length[:, needed]).all(axis=1)]):
            norms.append(Norm(log_lengths=[0.0], medians=[0.0], spreads=[_MOST_DEVIATIONS]))
            continue
        count = max(1, min(_LENGTH_GROUPS, len(rows) // _LEAST_GROUP_ROWS))
        groups = np.array_split(rows, count if signal.by_length else 1)
        medians, spreads = np.array([_median_and_spread(g[:, column]) for g in groups]).T
        spreads = spreads.clip(min=signal.least_spread)
        lengths = [float(np.median(group[:, LENGTH])) for group in groups]
        norms.append(Norm(log_lengths=lengths, medians=medians.tolist(), spreads=spreads.tolist()))
    return tuple(norms)


def anomalies(signals: Doubles, norms: tuple[Norm, ...]) -> Floats:
    worst: Floats = _deviations(signals, norms)[0].max(axis=1).astype(np.float32)
    return worst


def reasons(signals: Doubles, norms: tuple[Norm, ...]) -> list[str]:
    """Each row's worst signal in words, without its key or items."""
    deviations, medians = _deviations(signals, norms)
    plain = _deviations(signals, norms, plain=True)[0]
    deviations = np.where(plain.max(axis=1, keepdims=True) >= OUTLIER_ANOMALY, plain, deviations)
    worst = np.arange(len(signals)), deviations.argmax(axis=1)
    return [
        SIGNALS[column].reason.format(
            raw=raw,
            median=median,
            own=np.exp(raw),
            usual=np.exp(median),
            ratio=np.exp(raw - median),
        )
        for column, raw, median in zip(worst[1], signals[worst], medians[worst], strict=True)
    ]


def _median_and_spread(values: Doubles) -> tuple[float, float]:
    """A quartile that ties with the median tells nothing."""
    median, quartile, decile = np.quantile(values, [0.5, 0.75, 0.9])
    most = _LONGEST_TAIL * (quartile - median) / _QUARTILE
    return median, min((decile - median) / _DECILE, most or np.inf)


def _deviations(
    signals: Doubles, norms: tuple[Norm, ...], plain: bool = False
) -> tuple[Doubles, Doubles]:
    """How far each signal is above its median, and those medians."""
    signals, lengths = signals[:, :LENGTH], signals[:, LENGTH]
    medians = np.column_stack([np.interp(lengths, n.log_lengths, n.medians) for n in norms])
    spreads = np.column_stack([np.interp(lengths, n.log_lengths, n.spreads) for n in norms])
    means = np.array([signal.by_length for signal in SIGNALS])
    spreads = np.maximum(spreads, _ITEM_STEP * np.outer(np.exp(-lengths), means))
    deviations = (signals - medians) / spreads
    if not plain:
        in_ratios = _in_ratios(signals[:, FRAUD], medians[:, FRAUD], spreads[:, FRAUD], lengths)
        deviations[:, FRAUD] = np.maximum(deviations[:, FRAUD], in_ratios - _RATIO_ALLOWANCE)
    deviations -= [signal.allowance for signal in SIGNALS]
    return np.nan_to_num(deviations, nan=-_MOST_DEVIATIONS, posinf=_MOST_DEVIATIONS), medians


def _in_ratios(fraud: Doubles, median: Doubles, spread: Doubles, lengths: Doubles) -> Doubles:
    """Deviations of the logarithm of the items' correlation, as far as that is above chance.

    Random items have none. Where tastes are faint, that is few plain deviations below the usual.
    """
    chance = _ITEM_STEP / np.exp(lengths).clip(max=LEAST_SAMPLE)
    scores = np.array([fraud.clip(max=1), median, median + _DECILE * spread])
    own, usual, decile = np.arcsinh((scores - 1) / chance)
    return np.asarray(_DECILE * (own - usual) / (decile - usual))
