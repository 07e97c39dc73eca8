from tests.engine.conftest import guarded_sites, open_sites

__all__ = ["guarded_sites", "open_sites"]
