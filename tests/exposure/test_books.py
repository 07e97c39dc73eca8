"""The books and the pacing, without a site around them."""

import itertools
import random
from datetime import date, timedelta

import pytest
from msgspec import msgpack

from farspan.config import EXPOSURE_LIMIT
from farspan.errors import Refused
from farspan.exposure.api import Renewal
from farspan.exposure.books import NO_DAY, Bill, Books, Purpose, Window, Witnessed
from farspan.exposure.pacing import kept_for_nights, least, offer, repeated, standing
from farspan.specs import Allowance, ModelSpec, SolverSettings

LIMIT, NIGHTS = EXPOSURE_LIMIT, 5.5
START = date(2030, 1, 1)
NUMBERS = itertools.count(1)


def purpose(warm, model="m", **settings):
    number, spec = next(NUMBERS), ModelSpec(name=model, dataset="d", k=4)
    return Purpose.of(spec, SolverSettings(**settings), number if warm else None, number)


def run(books, warm, window=None, model="m", spend="usual", limit=LIMIT):
    """A job of two passes that spends all of one of its allowances. Returns that amount."""
    bill = Bill(f"j{next(NUMBERS)}", why := purpose(warm, model), offer(books, limit, why, window))
    amount = getattr(bill.allowance, spend)
    for part in "ab":
        digest = f"{part}{bill.job}".encode()
        books.pay(bill, digest, amount / 2, limit, window, window.today if window else NO_DAY)
    return amount


def test_a_year_of_nights_fits_beside_a_first_job_and_then_the_budget_ends():
    books = Books()
    assert run(books, warm=False) == 3
    assert standing(books, "d", LIMIT, None).nights_left == 464
    assert {run(books, warm=True) for _ in range(464)} == {NIGHTS / 365}
    assert standing(books, "d", LIMIT, None).nights_left <= 2
    with pytest.raises(Refused, match="farspan exposure renew"):
        for _ in range(4):
            run(books, warm=True)
    assert books.spent(None) <= LIMIT


def test_models_share_the_nights():
    books = Books()
    for model in "ab":
        run(books, False, model=model)
    nights = [run(books, True, model=model) for _ in range(360) for model in "ab"]
    assert 0.4 * NIGHTS / 365 < min(nights) <= max(nights[1:]) <= 0.5 * NIGHTS / 365
    assert standing(books, "d", LIMIT, None).nightly == pytest.approx(nights[-1], rel=0.2)


@pytest.mark.parametrize("days", [None, 1, 7, 90])
@pytest.mark.parametrize("seed", range(3))
def test_no_mix_of_jobs_passes_the_limit_or_takes_a_night_away(days, seed):
    books, rng, borne = Books(), random.Random(seed), {}
    for night in range(365):
        window = days and Window(START + timedelta(night), days)
        borne[night] = run(books, True, window, spend="most" if rng.random() < 0.1 else "usual")
        for _ in range(rng.choice([0] * 20 + [1, 30])):
            try:
                borne[night] += run(books, False, window, model=rng.choice("mxy"))
            except Refused:
                break
        oldest_row = sum(e for then, e in borne.items() if days is None or then >= night - days)
        assert books.spent(window) == pytest.approx(oldest_row)
        assert oldest_row <= LIMIT + 1e-6


def test_a_window_lasts_at_the_full_pace():
    books = Books()
    run(books, False, Window(START, 30))
    windows = [Window(START + timedelta(night), 30) for night in range(1, 100)]
    assert {run(books, True, window) for window in windows} == {NIGHTS / 31}
    assert standing(books, "d", LIMIT, windows[-1]).nights_left is None


def test_another_window_refunds_nothing():
    books, later = Books(), START + timedelta(20)
    run(books, False, Window(START, 30))
    assert books.spent(Window(later, 1)) == books.spent(None) == 3
    assert books.spent(Window(later + timedelta(20), 30)) == 0
    assert books.spent(Window(later + timedelta(20), 90)) == 3
    run(books := Books(), False)
    assert books.spent(Window(later, 1)) == 3


def test_a_repeat_has_the_same_allowance_and_is_free_when_nothing_is_left():
    books, spec = Books(), ModelSpec(name="m", dataset="d", k=4)
    first = Purpose.of(spec, SolverSettings(), None, "rows")
    books.pay(bill := Bill("first", first, offer(books, LIMIT, first)), b"pass", 3.0, LIMIT)
    books.pay(bill, b"pass", 3.0, LIMIT)  # a replay
    books.pay(Bill("other", purpose(False), Allowance(7, 7)), b"other", 7.0, LIMIT)
    repeat = Purpose.of(spec, SolverSettings(max_privacy_cost=1), None, "rows")
    assert repeated(books, repeat) == bill.allowance
    books.pay(Bill("repeat", repeat, bill.allowance), b"pass", 3.0, LIMIT)
    assert books.spent(None) == LIMIT
    with pytest.raises(Refused, match="10 of 10"):
        books.pay(Bill("changed", repeat, bill.allowance), b"other bits", 0.1, LIMIT)


@pytest.mark.parametrize("exposure", [1.1, -1.0, float("nan")])
def test_a_pass_outside_the_allowance_changes_nothing(exposure):
    books = Books()
    with pytest.raises(Refused, match="may spend"):
        books.pay(Bill("j", purpose(False), Allowance(0.5, 1)), b"pass", exposure, LIMIT)
    assert books == Books()


def test_a_renewal_that_is_applied_twice_forgives_once():
    books = Books()
    run(books, False)
    books.renew(asked := dict(books.paid), Renewal("ada@a", 1))
    assert run(books, False) == 3
    books.renew(asked, Renewal("ada@a", 2))
    assert books.spent(None) == 3


def test_an_open_witness_gives_a_restored_site_its_books_back():
    own, witness = Books(), Books()
    for number in range(3):
        bill = Bill(f"j{number}", purpose(False), Allowance(2, 2))
        witness.pay(bill, bytes([number]), 2.0, None)
        if number == 0:  # the rest is lost
            own.pay(bill, b"own", 2.0, LIMIT)
            own.renew(dict(own.paid), Renewal("ada@a", 1))
    for _ in range(2):
        own.recover(witness.testify())
    assert (own.spent(None), witness.spent(None)) == (4, 0)


def test_a_job_gets_what_the_strictest_site_allows():
    assert least([Allowance(1, 5), Allowance(2, 3)]) == Allowance(1, 3)


def test_no_allowance_lets_a_cold_job_take_the_nights():
    books, bill = Books(), Bill("j", purpose(False), Allowance(LIMIT, LIMIT))
    with pytest.raises(Refused, match="kept for warm nights"):
        for number in range(100):
            kept = kept_for_nights(books, LIMIT, None)
            books.pay(bill, bytes([number]), LIMIT / 100, LIMIT, kept=kept)
    assert standing(books, "d", LIMIT, None).nights_left >= 365


def test_cold_jobs_that_start_together_leave_the_nights():
    most = sum(offer(Books(), 2 * LIMIT, purpose(False), ahead=ahead).most for ahead in range(8))
    assert most <= 2 * LIMIT - kept_for_nights(Books(), 2 * LIMIT, None)


def test_a_site_that_joined_later_testifies_to_all_jobs():
    old, late, bill = Books(), Books(), Bill("j", purpose(False), Allowance(9, 9))
    old.pay(bill, b"before", 2.0, LIMIT)
    for _ in range(2):
        late.hear(old.testify())
    late.pay(bill, b"after the backup", 1.0, LIMIT)
    old.recover(late.testify())
    assert (old.spent(None), late.spent(None)) == (3, 1)


def test_payments_for_jobs_that_others_refused_refund_nothing_later():
    own, witness = Books(), Books()
    own.pay(Bill("refused", purpose(False), Allowance(3, 3)), b"moments", 0.25, LIMIT)
    witness.pay(Bill("night", purpose(True), Allowance(1, 1)), b"after the backup", 0.2, LIMIT)
    own.recover(witness.testify())
    assert own.spent(None) == pytest.approx(0.45)


@pytest.mark.parametrize("seed", range(20))
def test_a_restored_site_pays_once_for_each_pass_that_another_site_saw(seed):
    rng = random.Random(seed)
    own, early, late, expected = Books(), Books(), Books(), 0.0
    backup, joining = rng.randrange(30), rng.randrange(30)
    for number in range(30):
        bill = Bill(f"j{number}", purpose(False), Allowance(9, 9))
        if number == joining:
            late.hear(early.testify())
        passes = [rng.random() for _ in range(4)]
        sites = [own] * (number < backup) + [early] + [late] * (number >= joining)
        reached = [rng.randrange(5) for _ in sites]  # where each site was when the job ended
        for books, count in zip(sites, reached, strict=True):
            for place, exposure in enumerate(passes[:count]):
                books.pay(bill, bytes([number, place]), exposure, 1000)
        expected += sum(passes[: max(reached)])
    for witness in rng.sample([early, late] * 2, 4):
        own.recover(msgpack.decode(msgpack.encode(witness.testify()), type=Witnessed))
    assert own.spent(None) == pytest.approx(expected)
