"""Through any number of losses, each key ends as the requests in their first order leave it."""

import random
from contextlib import suppress
from datetime import date
from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

from farspan.errors import Conflict
from farspan.jobs.erasure_lists import NoteList
from farspan.jobs.erasure_order import Lost, Note, Replay, lost_of, merged, notes_of, woven
from farspan.jobs.recovery import Recovery
from farspan.rows.state import Bar
from farspan.rows.table.erasures import barred, marks_of
from farspan.rows.writing.erasing import keys_of
from farspan.rows.writing.readmitting import Placing, placed

DAYS = date(2026, 1, 2), date(2026, 1, 3)
KEYS = np.arange(1, 6, dtype=np.uint64) << np.uint64(40)


class Site:
    def __init__(self):
        self.bars, self.recovery, self.clock = [], Recovery(), count(1)

    def replay(self):
        return Replay(merged(self.recovery.owed.get("d", {}).values()), self.bars)

    def recall(self, source, notes):
        self.back_at = next(self.clock)
        self.recovery.owe("d", source, lost_of(notes, self.bars, self.recovery.settled))

    def send(self, name, hashes, day, **placing):
        if all(bar.id != name for bar in self.bars):
            keys, overruling, repeats = keys_of(hashes, self.bars * bool(day), day), (), {}
            if day and self.recovery.owed:
                order = self.replay().order_of(name, keys.digest, self.back_at)
                keys, overruling, repeats = placed(name, keys, self.bars, order, Placing(**placing))
            for bar in Bar(0, name, keys.digest, keys.marks, day, keys.count), *overruling:
                self.bars.append(replace(bar, time_us=next(self.clock)))
            self.bars = [replace(b, repeats=repeats.get(b.id, b.repeats)) for b in self.bars]

    def told(self):
        own = NoteList.of_all(self.recovery.past.get("d", ()), self.recovery.unfiled)
        own.extend(self.bars)
        return own.notes

    def outcome(self):
        return [barred(marks_of(KEYS), self.bars, day).tolist() for day in DAYS]


def draw(rng, requests, days=(None, None, *DAYS)):
    name, hashes = f"id{len(requests)}", KEYS[sorted(rng.sample(range(5), rng.choice([1, 2])))]
    requests[name] = name, hashes, rng.choice(days)
    return requests[name]


def truth(requests):
    site = Site()
    for request in requests.values():
        site.send(*request)
    return site.outcome()


@pytest.mark.parametrize("seed", range(10))
def test_once_nothing_is_missing_every_key_is_as_it_was(seed):
    """An operator repeats steps at random, and now and then the first one that is named."""
    rng = random.Random(seed)
    for _ in range(50):
        site, requests = Site(), {}
        for _ in range(10):
            site.send(*draw(rng, requests))
        notes, site.bars = notes_of(site.bars), site.bars[: rng.randrange(10)]
        site.recall("away", notes[: rng.randrange(10)])
        site.recall("witness", notes)
        for attempt in range(200):
            if not (missing := site.replay().due()):
                break
            name, *step = requests[missing[0].id]
            too_early = any(bar.id == name for bar in site.bars)
            named = (f"again{attempt}" if too_early else name), *step
            site.send(*(named if rng.random() < 0.8 else rng.choice(list(requests.values()))))
        assert not missing and site.outcome() == truth(requests)


@pytest.mark.parametrize("replaced", ["c", "ac"])
@pytest.mark.parametrize("seed", range(10))
def test_repeating_the_records_in_their_order_is_enough_after_every_loss(seed, replaced):
    rng = random.Random(seed)
    for _ in range(20):
        site, requests, witnesses, backups = Site(), {}, {"a": [], "c": []}, [([], {})]
        lazy = rng.random() < 0.5
        for _ in range(4):
            for _ in range(4):
                site.send(*draw(rng, requests))
                backups.append((list(site.bars), dict(site.recovery.past)))
            if rng.random() < 0.3:
                witnesses |= {witness: [] for witness in replaced}
            told = site.told()
            witnesses = {w: woven(kept, None, told) for w, kept in witnesses.items()}
            bars, past = rng.choice(backups)
            site.bars, site.recovery = list(bars), Recovery(past=dict(past))
            for witness in witnesses.items():
                site.recall(*witness)
            records = list(requests.values())
            site.send(*draw(rng, requests, [None]))
            for request in records:
                if not lazy or request[0] in (note.id for note in site.replay().listed()):
                    site.send(*request)
            assert not site.replay().due() and site.outcome() == truth(requests)
            site.recovery.settle()


class Operator:
    """Has records of the requests, and answers the site's questions truly."""

    def __init__(self, rng, ids):
        self.rng, self.ids, self.site = rng, ids, Site()
        self.records, self.number_of, self.questions = {}, {}, 0

    def request(self, days=(None, None, *DAYS)):
        hashes, day = KEYS[self.rng.choice([[0], [1], [0, 1]])], self.rng.choice(days)
        name = self._new_id(day)
        self.records[name] = name, hashes, day
        self.send(len(self.records) - 1, name)

    def send(self, number, name=None):
        old_id, hashes, day = list(self.records.values())[number]
        name = name or (old_id if self.ids == "old" else self._new_id(day))
        self.number_of[name] = number
        try:
            self.site.send(name, hashes, day)
        except Conflict as question:
            self.questions += 1
            asked = str(question).partition("after erasure ")[2].partition(";")[0].split(", ")
            after = {each for each in asked if self.number_of[each] < number}
            self.site.send(name, hashes, day, after=after, before=set(asked) - after)

    def _new_id(self, day):
        return (
            f"{'erase' if self.ids == 'none' and not day else 'id'}-{self.rng.getrandbits(64):016x}"
        )


@pytest.mark.parametrize("ids", ["old", "other", "none"])
@pytest.mark.parametrize("habit", ["records", "records with retries", "list"])
def test_no_id_and_no_retry_changes_the_outcome(ids, habit):
    for seed in range(200):
        operator = Operator(rng := random.Random(seed), ids)
        site, witness = operator.site, []
        for _ in range(kept := rng.randrange(3)):
            operator.request()
        backup = list(site.bars)
        for _ in range(2):
            for _ in range(3):
                operator.request()
            witness, lost = woven(witness, None, notes_of(site.bars)), len(operator.records)
            site.bars, site.recovery = list(backup), Recovery()
            site.recall("witness", witness)
            if rng.random() < 0.5:
                operator.request([None])
            if habit == "list":
                for _ in range(2 * lost):
                    for note in list(site.replay().listed())[:1]:
                        operator.send(operator.number_of[note.id], note.id)
            else:
                for number in range(kept, lost):
                    for _ in range(1 if habit == "records" else rng.choice([1, 2])):
                        operator.send(number)
            assert not site.replay().due() and site.outcome() == truth(operator.records), seed
            site.recovery.settle()
        assert not (operator.questions and (ids == "old" or habit == "list")), seed


@pytest.mark.parametrize("ids", ["old", "other", "none"])
def test_no_replay_however_careless_overrules_a_new_erasure(ids):
    """Notes are missing, steps are skipped, doubled and shuffled, and no question is answered."""
    for seed in range(500):
        operator = Operator(rng := random.Random(seed), ids)
        site = operator.site
        for _ in range(6):
            operator.request()
        lost, notes = list(operator.records.values()), notes_of(site.bars)[: rng.randrange(8)]
        site.bars = site.bars[: rng.randrange(4)]
        site.recall("witness", notes)
        site.recovery.owed.setdefault("d", {})  # it has a loss, even if no note shows that
        new = KEYS[rng.choice([[0], [1], [0, 1]])]
        steps = [*rng.choices(lost, k=8), (f"erase-{0:016}", new, None)]
        for name, hashes, day in rng.sample(steps, len(steps)):
            with suppress(Conflict):
                site.send(name if ids == "old" else operator._new_id(day), hashes, day)
        assert barred(marks_of(new), site.bars, date.max).all(), seed


def test_an_erasure_s_note_does_not_make_it_older_than_a_readmission_without_one():
    site = Site()
    site.send("new", KEYS[:1], None)
    notes, site.bars = notes_of(site.bars), []
    site.recall("witness", notes)
    site.send("new", KEYS[:1], None)
    with pytest.raises(Conflict, match="before or after erasure new;"):
        site.send("back", KEYS[:1], DAYS[0])


def test_telling_drops_no_note_and_moves_only_those_that_are_out_of_order():
    kept = [b"old", b"lost", b"new"]
    assert woven(kept, b"", [b"old", b"new"]) == kept
    assert woven(kept, b"old", [b"repeat", b"new"]) == [b"old", b"lost", b"repeat", b"new"]


def test_a_witness_that_was_away_takes_no_step_off_the_list():
    site, keys = Site(), KEYS[:1]
    steps = ("e1", keys, None), ("r", keys, DAYS[0]), ("e2", keys, None)
    for step in steps:
        site.send(*step)
    notes, site.bars = notes_of(site.bars), []
    site.recall("away", notes[:2])
    site.recall("witness", notes)
    for step in steps[:2]:
        site.send(*step)
    assert site.replay().due() == notes[2:]
    site.send(*steps[2])
    assert not site.replay().due()


@pytest.mark.parametrize("kept", range(3))
def test_a_witness_s_second_answer_may_add_older_steps(kept):
    """As when it is restored itself, or when release 0.7.0 took only the missing ones."""
    site, keys = Site(), KEYS[:1]
    steps = ("e1", keys, None), ("r", keys, DAYS[0]), ("e2", KEYS[:2], None)
    for step in steps:
        site.send(*step)
    notes, outcome, site.bars = notes_of(site.bars), site.outcome(), site.bars[:kept]
    site.recall("witness", notes[2:])
    site.recall("witness", notes)
    assert site.replay().due() == notes[kept:]
    for step in steps:
        site.send(*step)
    assert not site.replay().due() and site.outcome() == outcome


def test_an_erasure_that_release_0_8_took_twice_is_not_listed_while_the_site_has_it():
    """A dataset that was declared again took its old erasures anew."""
    site = Site()
    site.send("old", KEYS[:1], None)
    site.send("back", KEYS[:1], DAYS[0])
    site.bars.append(replace(site.bars[0], time_us=next(site.clock)))
    site.send("lost", KEYS[1:2], None)
    notes, site.bars = notes_of(site.bars), site.bars[:-1]
    site.recall("witness", notes)
    assert site.replay().due() == notes[-1:]


LONG = "gdpr-erasure-3f2b8c1e-9a47-4d06-b5e3-7c1d2a9f0e64-"
LONG_STEPS = [(f"{LONG}{n}", KEYS[:1], day) for n, day in enumerate([None, DAYS[0], None])]


@pytest.mark.parametrize("kept", range(3))
def test_long_ids_that_begin_alike_hide_no_erasure(kept):
    site = Site()
    for step in LONG_STEPS:
        site.send(*step)
    notes, site.bars = notes_of(site.bars), site.bars[:kept]
    site.recall("witness", notes)
    for step in LONG_STEPS:
        assert notes[2] in site.replay().due()
        site.send(*step)
    assert not site.replay().listed()


def test_a_new_erasure_does_not_pass_for_a_lost_one_whose_id_begins_alike():
    site = Site()
    for step in LONG_STEPS[:2]:
        site.send(*step)
    notes, site.bars = notes_of(site.bars), []
    site.recall("witness", notes)
    for at in 2, 0, 1:
        site.send(*LONG_STEPS[at])
    assert site.outcome() == truth(dict(enumerate(LONG_STEPS)))


@pytest.mark.parametrize("retold", [False, True])
@pytest.mark.parametrize("kept", range(3))
def test_the_cut_ids_of_release_0_9_still_know_their_repeats(kept, retold):
    site = Site()
    for step in LONG_STEPS[:2]:
        site.send(*step)
    outcome, witness = site.outcome(), [replace(n, id=LONG[:48]) for n in notes_of(site.bars)]
    for tells in retold, True:
        witness = woven(witness, None, site.told() * tells)
        site.bars = site.bars[:kept]
        site.recall("witness", witness)
        for step in LONG_STEPS[:2]:
            site.send(*step)
        assert not site.replay().listed() and site.outcome() == outcome
        site.recovery.settle()
    site.send(*LONG_STEPS[2])
    witness = woven(witness, None, site.told())
    site.bars.pop()
    site.recall("witness", witness)
    assert site.replay().due() == witness[-1:]


def test_another_dataset_s_notes_do_not_put_a_cut_readmission_behind_a_later_erasure():
    site, steps = Site(), [*LONG_STEPS[1:2], ("gdpr-2", KEYS[:1], None)]
    site.send("gdpr-1", KEYS[:1], None)
    for step in steps:
        site.send(*step)
    other = notes_of(site.bars[:2])
    outcome, witness = site.outcome(), notes_of(site.bars)
    witness[1] = replace(witness[1], id=LONG[:48])
    for _ in range(2):
        site.bars, site.recovery = site.bars[:1], Recovery()
        site.recall("witness", witness)
        for note in site.replay().due():
            site.send(*steps[not note.from_day])
        assert site.outcome() == outcome
        site.recovery.settle()
        site.recovery.past["other"] = other
        witness = woven(witness, None, site.told())


def test_a_wrong_clock_puts_no_readmission_behind_a_later_erasure():
    ahead = Note(900, "other keys", "while the clock was ahead", 1, None)
    back, gone = Note(10, "back", "back", 1, date(2027, 1, 1)), Note(20, "gone", "gone", 1, None)
    witness, backup = Lost(0, [ahead, back, gone]), Lost(0, [gone])
    assert merged([backup, witness]).notes == [ahead, back, gone]
