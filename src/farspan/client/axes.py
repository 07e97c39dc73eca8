"""Puts a version's scores on the axes of an earlier one, which need not exist any more.

Let W be the new loadings and V the old. The best linear guess of the old scores is the new ones
times the overlap W'V. That fades as items leave, though new items may have taken their place in
the same components. So a direction is scaled up for the share of it that has left, but only if
items like those have stayed, and so show which new direction it is. Otherwise it is lost, whatever
has arrived. All sums over items are estimated from a sample, drawn by the length of V's rows.
"""

import io
import zipfile
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from farspan.client.estimator import Doubles, FittedTransformer
from farspan.client.export import Format, export
from farspan.client.fitted import Fitted, ItemVectors, VectorRuns
from farspan.client.matrices import Rows
from farspan.disk import check_local, write_durably
from farspan.errors import BadInput, Conflict
from farspan.parameters import Floats, Parameters
from farspan.rescaling import spread_unit, unit_by_variances, within
from farspan.scores.formulas import ZERO_VARIANCE, user_vectors
from farspan.specs import Weighting
from farspan.weighting import item_divisors

SAMPLE_ITEMS = 2**15
LEAST_SHARE_IN_USE = 0.15  # of the axes' variance; below it, the rotation is mostly chance
_LEAVING = 0.25, 0.75  # how far an item has gone: its mean counts fully, and then not at all
_LEAST_EVIDENCE = 0.25  # a direction's share in use, over the mean share; twice this is full proof
_LEAST_VARIANCE = 0.5  # of an axis's, in a component that may fully take its place
_SPARE = 0.1  # at most, by which a direction is scaled up beyond the share that has left
_REPLACING = 0.005, 0.02  # the share of the axes that is replaced: from mere noise to a sure sign
_ARRIVED = 0.5  # an item that has risen by this share of its size is as good as new
_RANK_TOLERANCE = 1e-6
_TINY = np.finfo(float).tiny


class Scale(msgspec.Struct, frozen=True):
    """Under an item power, the units of the version that the sample is from."""

    entries: int
    divisors: list[float]  # of the sample's items
    unit: float  # its scores over those on the axes, which differ once the axes are renewed


class Origin(msgspec.Struct, frozen=True, kw_only=True):
    """Whose axes they are, and the items of their sample."""

    format: Literal[1] = 1
    model: str
    dataset: str
    version: int
    weighting: Weighting
    items: list[str | int]
    scale: Scale | None = None


class Axes(NamedTuple):
    """What `Model.aligned_to` needs of a version: at most 130 kB a component, however wide."""

    origin: Origin
    loadings: Floats  # (sample, k)
    mean: Floats  # (sample,)
    weights: Doubles  # (sample,): how many items each stands for
    gram: Doubles  # (k, k), of all items' loadings
    variance: Doubles  # (k,)
    offset: Doubles  # (k,): the scores of the mean

    def save(self, path: str | Path) -> None:
        """Write one file, which `aligned_to` takes in place of this object."""
        check_local(path)
        arrays = self._asdict()
        arrays["origin"] = np.frombuffer(msgspec.json.encode(self.origin), "u1")
        np.savez(buffer := io.BytesIO(), **arrays)
        write_durably(Path(path), buffer.getvalue(), mode=0o666)

    @classmethod
    def load(cls, path: str | Path) -> Self:
        try:
            with zipfile.ZipFile(path) as file:
                origin, *arrays = (np.load(io.BytesIO(file.read(f"{n}.npy"))) for n in cls._fields)
            return cls(msgspec.json.decode(origin.tobytes(), type=Origin), *arrays)
        except (OSError, ValueError, KeyError, zipfile.BadZipFile, msgspec.DecodeError) as error:
            raise BadInput(f"{path} is not a file that `Axes.save` wrote: {error}") from error

    def __repr__(self) -> str:
        return f"<Axes of model {self.origin.model} version {self.origin.version}>"


class Aligned(FittedTransformer):
    """Made by `Model.aligned_to`. It pickles, with its model."""

    _unit = 1.0  # of the model's scores, in those of the axes

    def __init__(self, model: Fitted, axes: Axes) -> None:
        origin, spec = axes.origin, model.manifest.model
        if (origin.dataset, origin.weighting) != (spec.dataset, spec.weighting):
            raise BadInput(
                f"the axes are for dataset {origin.dataset} with weighting {origin.weighting}, but "
                f"model {spec.name} has dataset {spec.dataset} with weighting {spec.weighting}"
            )
        self.model, self.version, self.axes_version = model, model.version, origin.version
        self.n_components_ = len(axes.variance)
        self._variance = axes.variance
        columns = model.names.columns(origin.items, allow_unknown=True)
        known = columns < model.n_features_in_
        new, old = model.lookup_columns(columns[known]), axes.loadings.astype(np.float64)
        self._unit = unit = _unit(model, axes, known, new)
        new = new._replace(mean=new.mean / np.float32(unit))
        # Corrected so that the sample's sums are exact for whatever lies in the old span.
        weighted = old * axes.weights[:, None]
        duals = weighted @ np.linalg.pinv(old.T @ weighted, _RANK_TOLERANCE, True) @ axes.gram
        faded, fallen = np.ones((2, len(old)))
        # Renewed axes may be shorter than their version's components, which is no fading.
        basis = _orthonormal(axes.gram)
        had, has = _squares(old[known] @ basis) ** 0.5, _squares(new.components) ** 0.5
        faded[known] = _decline(had, has)
        fallen[known] = np.where(new.resolved, _decline(axes.mean[known], new.mean), 1)
        # A mean alone also falls with the weather, and loadings alone with the loss of a component.
        gone = np.minimum(faded, fallen)
        left = old.T @ (duals * gone[:, None])
        if axes.variance @ left.diagonal() > (1 - LEAST_SHARE_IN_USE) * axes.variance.sum():
            raise Conflict(
                f"version {model.version} of {model.name} has too few of the items of the axes of "
                f"version {origin.version}. Train again, and where items last only weeks, renew "
                "the saved axes each week with `aligned.axes().save(path)`"
            )
        directions, scales = _directions(axes, basis, left, faded)
        overlap = new.components.T @ duals[known] @ directions
        more = overlap * (scales - 1) @ directions.T @ axes.gram
        more *= _may_stand_for(model.explained_variance_, axes.variance)
        u, gains, vt = np.linalg.svd(overlap + more @ directions, full_matrices=False)
        turn = u * gains.clip(max=1) @ vt @ directions.T @ axes.gram
        self.rotation_: Doubles = turn / unit
        """(the model's k, k): the scores are `model.transform(rows) @ rotation_ + offset_`."""
        before = axes.mean[known]
        risen = np.minimum(_decline(has, had), _decline(new.mean, before))
        moved = (new.mean - before) * np.interp(gone[known], _LEAVING, (1, 0))
        # Where items take each other's place, means that only follow the loadings shift no score.
        beyond = new.mean * (1 - risen) - before * (1 - gone[known])
        stayed = (axes.weights[known] * (risen < _ARRIVED)) @ _squares(new.components @ turn)
        arrived = 1 - stayed / max(np.square(turn).sum(), _TINY)
        replaced = min(arrived, left.trace() / max(axes.gram.trace(), _TINY))
        moved += np.interp(replaced, _REPLACING, (0, 1)) * (beyond - moved)
        self.offset_: Doubles = axes.offset + moved @ duals[known]
        self.kept_: Doubles = np.square(turn).sum(axis=0)
        """(k,): from 1 if the model still has an axis, down to 0 if its scores are now constant."""

    def __repr__(self) -> str:
        return f"<{self.model!r} on the axes of version {self.axes_version}>"

    def axes(self) -> Axes:
        """The same axes in terms of this version's items, for when the first ones have left."""
        axes = sample(self.model, self.rotation_ * self._unit, self._unit)
        origin = msgspec.structs.replace(axes.origin, version=self.axes_version)
        return axes._replace(origin=origin, variance=self._variance, offset=self.offset_)

    def of_scores(self, scores: Floats | Doubles) -> Doubles:
        """The model's own scores, on the earlier axes."""
        return scores @ self.rotation_ + self.offset_

    def of_loadings(self, loadings: Floats) -> Floats:
        """Some items' loadings (n, the model's k), on the earlier axes. They have no unit."""
        return loadings @ (self.rotation_ * self._unit).astype(np.float32)

    @property
    def explained_variance_(self) -> Doubles:
        """(k,): this version's variance along each axis."""
        return self.model.explained_variance_ @ np.square(self.rotation_)

    def save(
        self, folder: str | Path, format: Format = "npy", *, resolved_only: bool = False
    ) -> None:
        """Write the items' vectors on these axes, in the files of `Model.save`."""
        export(self.model, folder, format, aligned=self, resolved_only=resolved_only)

    def user_vectors(self, rows: Rows, *, pad: bool = False) -> Floats:
        """As the model's, on these axes."""
        return user_vectors(self._transform(rows, pad))

    def item_vectors(self, *, standardise: bool = False) -> ItemVectors:
        """As the model's, on these axes. Their products lack what lies outside the axes."""
        return self.model.joined(self._vector_runs(standardise), self.n_components_)

    def save_vectors(
        self, folder: str | Path, format: Format = "npy", *, standardise: bool = False
    ) -> None:
        """Write the `item_vectors` into a folder, a block at a time."""
        export(self.model, folder, format, aligned=self, vectors=self._vector_runs(standardise))

    def _vector_runs(self, standardise: bool) -> VectorRuns:
        for columns, own in self.model.vector_runs(standardise):
            loadings = self.of_loadings(own[:, :-1]) * np.float32(self._unit)
            last = own[:, -1] - loadings @ self.offset_  # which the users' vectors include
            yield columns, np.column_stack([loadings, last.astype(np.float32)])

    def _transform(self, rows: Rows, pad: bool = False) -> Doubles:
        return self.of_scores(self.model._transform(rows, pad))

    def _row_labels(self, rows: Rows) -> Any:
        return self.model._row_labels(rows)


def sample(model: Fitted, rotation: Doubles | None = None, unit: float = 1.0) -> Axes:
    """A model's axes, times any `rotation`, by priority sampling in one pass over its blocks."""
    k = model.n_components_ if rotation is None else rotation.shape[1]
    rng, gram, bar = np.random.default_rng(0), np.zeros((k, k)), 0.0
    kept = [(np.empty(0), np.empty(0, np.intp), np.empty((0, k), np.float32), np.empty(0, "f4"))]

    def highest() -> tuple[NDArray[Any], ...]:
        nonlocal bar
        fields = [np.concatenate(field) for field in zip(*kept, strict=True)]
        if len(fields[0]) > SAMPLE_ITEMS:
            bar = float(np.partition(fields[0], -SAMPLE_ITEMS - 1)[-SAMPLE_ITEMS - 1])
        return tuple(field[fields[0] > bar] for field in fields)

    for columns, loadings, mean in model.resolved_items():
        rows = loadings if rotation is None else loadings @ rotation.astype(np.float32)
        gram += rows.T @ rows
        priority = _squares(rows) / (1 - rng.random(len(rows)))
        above = priority > bar
        kept.append((priority[above], columns[above], rows[above], mean[above]))
        if sum(len(part[0]) for part in kept) > 2 * SAMPLE_ITEMS:
            kept = [highest()]  # type: ignore[list-item]
    _, columns, loadings, mean = highest()
    spec, scale = model.manifest.model, None
    if spec.weighting.powers[1]:
        divisors = _divisors(model, model.lookup_columns(columns))
        scale = Scale(model.manifest.solution.entries, divisors.tolist(), unit)
    origin = Origin(
        model=spec.name,
        dataset=spec.dataset,
        version=model.version,
        weighting=spec.weighting,
        items=list(model.names.of(columns.tolist())),
        scale=scale,
    )
    weights = np.maximum(bar / _squares(loadings), 1)
    mean = mean / np.float32(unit)
    return Axes(origin, loadings, mean, weights, gram, model.explained_variance_, np.zeros(k))


def _divisors(model: Fitted, items: Parameters) -> Doubles:
    assert items.idf is not None
    return item_divisors(items.idf, model.n_samples_, model.manifest.model.weighting)


def _unit(model: Fitted, axes: Axes, known: NDArray[np.bool_], items: Parameters) -> float:
    """By how the weights of the axes' items have changed: the median, by their loadings."""
    if (scale := axes.origin.scale) is None or not known.any():
        return 1.0
    ratios = np.array(scale.divisors)[known] / _divisors(model, items)
    order = np.argsort(ratios, kind="stable")
    shares = np.cumsum((axes.weights * _squares(axes.loadings))[known][order])
    median = float(ratios[order[np.searchsorted(shares, shares[-1] / 2)]])
    weighting, solution = axes.origin.weighting, model.manifest.solution
    step = within(median, spread_unit(weighting, solution.entries, scale.entries))
    if weighting.row_norm == "clip":  # the rows that are clipped do not follow the weights
        before = np.sort(axes.variance)[::-1] * scale.unit**2
        step = unit_by_variances(solution.explained_variance, before.tolist(), step)
    return scale.unit * step


def _squares(rows: Floats | Doubles) -> Doubles:
    squares: Doubles = np.einsum("ij,ij->i", rows, rows, dtype=np.float64)
    return squares


def _decline(old: Floats | Doubles, new: Floats | Doubles) -> Doubles:
    """The share of its size that each has lost. What is zero now has lost all."""
    ratio = np.divide(new, old, (new != 0).astype(np.float64), where=old != 0)
    decline: Doubles = 1 - np.abs(ratio).clip(max=1)
    return decline


def _may_stand_for(new: Doubles, old: Doubles) -> Doubles:
    """(new, old): how far a component may be scaled up to an axis, given their variances.

    Once most of an axis's items have left, the noise of one that stays may overlap it as much as
    its true successor does. That has far less variance.
    """
    ratios = new[:, None] / old.clip(min=ZERO_VARIANCE * (old.max() or 1))
    usual = np.median(ratios.diagonal()) or 1
    return np.asarray(np.square((ratios / usual / _LEAST_VARIANCE).clip(max=1)))


def _orthonormal(gram: Doubles) -> Doubles:
    """A basis of the span of some axes, in terms of them."""
    lengths, basis = np.linalg.eigh(gram)
    real = lengths > _RANK_TOLERANCE * lengths.max(initial=0)
    return np.asarray(basis[:, real] / np.sqrt(lengths[real]))


def _directions(
    axes: Axes, basis: Doubles, left: Doubles, faded: Doubles
) -> tuple[Doubles, Doubles]:
    """An orthonormal basis of the old span, in terms of its axes, and how far to scale each up.

    Centring sets every group of items against all others. Those others stay when the group leaves,
    and stand against any new group just so. So only the side that has lost items is evidence,
    and only as far as its loadings have not `faded`.
    """
    shares, turn = np.linalg.eigh(basis.T @ (left + left.T) @ basis / 2)
    along = axes.loadings @ (directions := basis @ turn)
    counts = np.array([axes.weights, axes.weights * faded])
    had, lost = np.stack([counts @ np.square((s * along).clip(min=0)) for s in (1, -1)], axis=1)
    stayed = 1 - (lost * lost / had.clip(min=_TINY)).sum(axis=0) / lost.sum(axis=0).clip(min=_TINY)
    least = _LEAST_EVIDENCE * max(1 - shares.sum() / max(len(shares), 1), LEAST_SHARE_IN_USE)
    trust = (stayed / least - 1).clip(0, 1)
    # Noise hides a part of each loss, which renewals would compound. No gain ends above 1.
    spare = (shares / 2).clip(0, _SPARE)
    return directions, 1 + trust * ((1 + spare) / (1 - shares).clip(least, 1) - 1)
