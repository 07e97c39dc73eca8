"""One pinned version of a model, and all that can be made from it."""

from pathlib import Path
from typing import Any, Self

from farspan import compatible
from farspan.client.axes import Aligned, Axes, sample
from farspan.client.export import Format, export
from farspan.client.fitted import Fitted
from farspan.client.index import Index
from farspan.client.items import LocalCatalogue
from farspan.client.local import LocalVersion, TruncatedVersion
from farspan.client.matrices import Rows
from farspan.client.saved import read_folder
from farspan.errors import BadInput
from farspan.parameters import Parameters
from farspan.versions.api import Manifest

_PICKLE_FORMAT = 2  # 1 had no reliabilities


class Model(Fitted):
    """Loads what each call needs, always from the same version. Safe to share between threads.

    With `ignore_unknown`, scoring drops items that are newer than the version or not in the
    catalogue. Otherwise they are an error.
    """

    @classmethod
    def load(cls, folder: str | Path, ignore_unknown: bool = False) -> Self:
        """Open what `save`, `farspan version export` or `farspan fit` wrote. It needs no site."""
        version, names = read_folder(Path(folder))
        return cls(version, LocalCatalogue(names), ignore_unknown)

    def save(
        self, folder: str | Path, format: Format = "npy", *, resolved_only: bool = False
    ) -> None:
        """Write the version into a folder, a block at a time.

        `resolved_only` leaves out the items without loadings, so `load` cannot open the result.
        """
        export(self, folder, format, resolved_only=resolved_only)

    def save_vectors(
        self, folder: str | Path, format: Format = "npy", *, standardise: bool = False
    ) -> None:
        """Write the `item_vectors` into a folder, a block at a time."""
        export(self, folder, format, vectors=self.vector_runs(standardise))

    def truncated(self, k: int) -> Self:
        """The model of the first k components alone. The two share one lease on the version."""
        view = TruncatedVersion(self._source, k)
        source = LocalVersion.of(view) if isinstance(self._source, LocalVersion) else view
        model = type(self)(source, self.names.catalogue, self.ignore_unknown)
        return model.set_output(transform=self._output)

    def download(self) -> Self:
        """The same model, whole in memory with its item names. It needs no site."""
        if isinstance(self._source, LocalVersion):
            return self
        catalogue = LocalCatalogue(self.names.all())
        local = type(self)(LocalVersion.of(self._source), catalogue, self.ignore_unknown)
        return local.set_output(transform=self._output)

    def __getstate__(self) -> dict[str, Any]:
        """The whole version as plain data, with nothing of the connection."""
        source = self._source
        local = source if isinstance(source, LocalVersion) else LocalVersion.of(source)
        return {
            "format": _PICKLE_FORMAT,
            "manifest": compatible.encode(self.manifest),
            "arrays": tuple(local.whole),  # an index that shares them pickles them once
            "mean_products": local.mean_products,
            "names": self.names.all(),
            "ignore_unknown": self.ignore_unknown,
            "output": self._output,
        }

    def __setstate__(self, state: dict[str, Any]) -> None:
        if state["format"] not in (1, _PICKLE_FORMAT):
            raise BadInput(
                f"the pickled model has format {state['format']}, "
                f"but this release reads only up to {_PICKLE_FORMAT}"
            )
        manifest = compatible.decode_answer(state["manifest"], Manifest)
        version = LocalVersion(manifest, Parameters(*state["arrays"]), state["mean_products"])
        Model.__init__(self, version, LocalCatalogue(state["names"]), state["ignore_unknown"])
        self._output = state.get("output")

    def axes(self) -> Axes:
        """The version's axes, to keep beside whatever is trained on its scores."""
        return sample(self)

    def aligned_to(self, axes: "Axes | Model | str | Path") -> Aligned:
        """A transformer with this version's scores on the axes of an earlier one.

        That may be given as a model, its `axes()`, or the file or folder that either was saved as.
        """
        if isinstance(axes, str | Path):
            axes = Model.load(axes) if Path(axes).is_dir() else Axes.load(axes)
        if not isinstance(axes, Axes | Model):
            raise BadInput(
                f"{axes!r} is not axes, a model or a path. A site soon drops old versions, so keep "
                "`client.model(name, version).axes()` yourself"
            )
        aligned = Aligned(self, axes.axes() if isinstance(axes, Model) else axes)
        return aligned.set_output(transform=self._output)

    def index(
        self,
        sample: Rows,
        n: int = 10,
        recall: float = 0.95,
        *,
        pad: bool = False,
        standardise: bool = False,
    ) -> Index:
        """A faster `recommend`, tuned to give rows like `sample` that share of their top `n`."""
        local = self.download()
        assert isinstance(local._source, LocalVersion)
        return Index(local, local._source, self.matrix(sample, pad=pad), n, recall, standardise)
