"""Measures a link's speed, apart from TCP's own slow start."""

from collections import deque

RATE_MIN_BYTES = 192 * 2**10
RATE_MEMORY_BYTES = 8 * 2**20
FIRST_FRAMES = 48  # which may all come within TCP's slow start
RISING = 1.4  # from their first half to their second
LONG_TRIP_S = 0.04  # on a shorter link, slow start is over at once
RAMP_TRIPS = 8  # at the start of a burst, TCP may be slow on any link
WINDOW_S, WINDOW_TRIPS = 0.4, 4  # lost packets hold a stream up for some round trips
MOST_WINDOWS = 128
WINDOWS = 3  # one stall of either process spoils only one


class Rate:
    """A link's speed, from the arrival of frames that were sent back to back."""

    def __init__(self) -> None:
        self.round_trip_s = 0.0
        self.forget()
        self.restart()

    def forget(self) -> None:
        """Measure `bytes_per_s` afresh."""
        self._bytes = 0.0
        self._seconds = 0.0
        self._first_s: list[float] = []  # what each of the first frames took

    def restart(self) -> None:
        """Forget the sustained speed, which was that of an earlier connection."""
        self._window_bytes, self._window_s = 0, 0.0
        self._recent: deque[tuple[float, float]] = deque(maxlen=MOST_WINDOWS)  # speed and seconds

    def add(self, size_bytes: int, seconds: float, burst_s: float) -> None:
        """A frame has taken this long, after its burst had gone on for `burst_s`."""
        if len(self._first_s) < FIRST_FRAMES:
            self._first_s.append(seconds)
            if len(self._first_s) == FIRST_FRAMES and self._rising():
                self.forget()
                return
        keep = 1 - size_bytes / RATE_MEMORY_BYTES
        self._bytes = keep * self._bytes + size_bytes
        self._seconds = keep * self._seconds + seconds
        if burst_s < RAMP_TRIPS * self.round_trip_s:
            return
        self._window_bytes += size_bytes
        self._window_s += seconds
        if self._window_s >= max(WINDOW_S, WINDOW_TRIPS * self.round_trip_s):
            self._recent.append((self._window_bytes / self._window_s, self._window_s))
            self._window_bytes, self._window_s = 0, 0.0

    @property
    def sustained_bytes_per_s(self) -> float | None:
        """The best speed of the last few windows."""
        return self.best_bytes_per_s(0.0)

    def best_bytes_per_s(self, seconds: float) -> float | None:
        """The same, with enough windows to cover this long."""
        best = 0.0
        for count, (bytes_per_s, window_s) in enumerate(reversed(self._recent), 1):
            best, seconds = max(best, bytes_per_s), seconds - window_s
            if count >= WINDOWS and seconds <= 0:
                return best
        return None

    @property
    def bytes_per_s(self) -> float | None:
        """None until it is known. A speed that is still rising says more of TCP than the link."""
        return None if self._rising() else self.least_bytes_per_s

    @property
    def rough(self) -> bool:
        """Whether a long link has had only short bursts, which may show a third of its speed."""
        return self.round_trip_s > LONG_TRIP_S and self.sustained_bytes_per_s is None

    @property
    def least_bytes_per_s(self) -> float | None:
        """What the link has carried, even if it can do more."""
        enough = self._bytes >= RATE_MIN_BYTES and self._seconds > 0
        return self._bytes / self._seconds if enough else None

    def _rising(self) -> bool:
        half = len(self._first_s) // 2
        early_s, late_s = sum(self._first_s[:half]), sum(self._first_s[-half:])
        slower = early_s > max(RISING * late_s, late_s + self.round_trip_s / 2)
        return slower and self.round_trip_s > LONG_TRIP_S
