"""A seeded campaign on real nodes, whose nights are made only by the manual's cron line.

    python -m tests.campaign.scheduled --sites 5 --models 3 --nights 20 --seed 1
    python -m tests.campaign.scheduled --models 10 --outage 60

Every site runs the line for every model. A night that must pass its deadline gets a short one, and
its other sites have loaded before, so that no result depends on the machine's speed.
"""

import argparse
import random
import sys
import tempfile
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import numpy as np

from farspan import Client
from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec
from tests.campaign.patience import insist
from tests.campaign.scheduled_record import Night, Record, Seen, findings
from tests.scenarios.commands import Terminal
from tests.scenarios.cron import ITEMS, Cron, finish

STORIES = [
    "calm",
    "killed",
    "cut",
    "back_in_time",
    "late_in_time",
    "too_late",
    "rerun",
    "wiped",
    "rolled_back",
    "deleted",
]
HASTY = "--deadline 1s"
REFUSED = 3


class Campaign:
    def __init__(self, federation, folder, seed, models):
        self.fed, self.sites, self.random = federation, federation.sites, random.Random(seed)
        self.models = [f"m{number}" for number in range(models)]
        self.cron, self.record = Cron(federation, folder), Record(list(self.sites))
        self.clients = {s: Client(Connection(federation.profile(s), retry_s=2)) for s in self.sites}
        self._loaded = {site: set() for site in self.sites}
        self._commands, self._seen, self._name = [], {}, ""

    def run(self, stories):
        np.savetxt(items := self.cron.folder / "items.txt", np.arange(ITEMS), "song%d")
        Terminal(self.fed, self.sites[0], "admin")("dataset", "create", "clicks", "--items", items)
        for model in self.models:
            self._create(model)
        stories = ["calm", *stories, "calm"]
        first = datetime.now(UTC).date() - timedelta(len(stories))
        for number, story in enumerate(stories):
            self._night(str(first + timedelta(number)), story)
        for site, client in self.clients.items():
            jobs = insist("the jobs", partial(client.jobs.jobs, limit=10_000))
            self.record.unfinished += [f"{each.job} at {site}" for each in jobs if not each.ended]
        return self.record

    def _night(self, name, story):
        self._name, self._commands = name, []
        site = self.random.choice([self._home(), self.random.choice(self.sites)])
        site = self.sites[0] if story.startswith("outage") else site
        print(name, story, site, flush=True)
        absent, most_versions = getattr(self, story)(site)
        commands = [(at, *finish(command)[::2], right) for at, command, right in self._commands]
        rows = [each for at in self._rest(*absent) for each in self.cron.rows[at].values()]
        night = Night(
            name=name,
            story=f"{story} {site}",
            absent=absent,
            rows=sum(each.shape[0] for each in rows),
            total=float(sum(each.sum() for each in rows)),
            commands=[(at, code, right, said) for at, code, said, right in commands],
            most_versions=most_versions,
        )
        for model in self.models:
            night.latest[model] = {at: self._read(at, model) for at in self._rest(*absent)}
        self.record.nights.append(night)
        if story != "outage":
            self._heal()

    # Nights. Each returns the sites that its last version lacks, and how many versions it may have.

    def calm(self, _site):
        self._schedule(self.sites)
        return [], 1

    def killed(self, site):
        self._consent(site)
        self.fed.kill(site)
        return self._go_on_without(site)

    def outage(self, site):
        """As `killed`, but it stays away."""
        if self.fed.state(site, self.fed.nodes(site)[0]).pid:
            self._consent(site)
            self.fed.kill(site)
        return self._go_on_without(site, everywhere=False)

    def outage_ends(self, site):
        self._heal()
        return self.calm(site)

    def cut(self, site):
        """Its own scheduler runs too."""
        self._consent(site)
        self.fed.cut(site)
        self._load([site])
        self._schedule([site], HASTY, REFUSED)
        return self._go_on_without(site)

    def back_in_time(self, site):
        self._load(self._rest(site))
        self.fed.kill(site)
        self._schedule(self.sites)
        self._await_a_wait(site)
        self.fed.start(site)
        return [], 1

    def late_in_time(self, site):
        self._schedule(self._rest(site))
        self._schedule([site], "--deadline 200s", exports=False)
        for model in self.models:
            insist("a job", partial(self.clients[site].jobs.status, f"{model}-{self._name}"))
        self._export(site)
        return [], 1

    def too_late(self, site):
        """The export comes just as the others go on without it."""
        self._consent(site)
        self._go_on_without(site)
        jobs = self.clients[self._rest(site)[0]].jobs
        for model in self.models:
            insist("a job", partial(jobs.status, f"{model}-{self._name}-partial"))
        self._schedule([site])
        return [], 3  # the whole one is repeated if a partial one overtakes it

    def rerun(self, site):
        """The whole night stands when a site has gone down since."""
        self._consent(site)
        self._complete()
        self.fed.kill(site)
        self._schedule(self._rest(site), HASTY)
        self._await_commands()
        self._heal()
        return [], 1

    def wiped(self, site):
        self._consent(site)
        self.fed.wipe(site)
        self.fed.wait_ready(site)
        operator = OperatorClient(self.clients[site].connection)
        insist("the loss being found", operator.losses)
        self._go_on_without(site)
        self._await_commands()
        for night in sorted(self._loaded[site]):
            self.cron.run(site, night, "--replay", model="")
        admin = Terminal(self.fed, site, "admin")
        insist("its return", lambda: not operator.sites().catching_up_with)
        admin("site", "resume", "--reloaded")
        self._schedule([site])
        return [], 2

    def rolled_back(self, site):
        """A site that returns takes everyone back by one version, whenever it is asked to."""
        self.killed(site)
        self._await_commands()
        model, other = self.random.choice(self.models), self._rest(site)[0]
        before = self.record.nights[-1].latest[model][other]
        self._read(other, model)
        self.fed.start(site)
        versions = self.clients[site].versions
        insist("the missed version", lambda: self._read(site, model).night == self._name)
        if before.number in [each.version for each in versions.history(model)]:
            assert insist("a rollback", partial(versions.roll_back, model)) == before.number
            for at in self.sites:
                insist("the rollback", lambda: self._read(at, model) == before)  # noqa: B023
        self._schedule([site])
        return [], 2

    def deleted(self, site):
        """A model is deleted and created again while a site is away."""
        self.killed(site)
        self._await_commands()
        model, rest = self.random.choice(self.models), self._rest(site)
        jobs = self.clients[self._home(model, rest[0])].jobs
        insist("a deletion", lambda: jobs.delete_model(model) or True)
        insist("a model", partial(jobs.create_model, self._spec(model)))
        for at in rest:
            known = self.clients[at].jobs
            insist("the model", lambda: known.model(model).model == jobs.model(model).model)  # noqa: B023
        self._schedule(rest, HASTY)
        return [site], 2

    # Steps

    def _go_on_without(self, site, everywhere=True):
        self._load(rest := self._rest(site))
        self._schedule(rest if everywhere else [self.random.choice(rest)], HASTY)
        return [site], 1

    def _complete(self):
        self._schedule(self.sites)
        self._await_commands()

    def _schedule(self, sites, options="", right=0, exports=True):
        for site in sites:
            if exports:
                self._export(site)
            for model in self.models:
                command = self.cron.start(site, self._name, options, model)
                self._commands.append((site, command, right))

    def _await_commands(self):
        for _, command, _ in self._commands:
            insist("a command's end", lambda: command.poll() is not None)  # noqa: B023

    def _await_a_wait(self, site):
        """Until a command at another site has said that it waits."""
        command = next(command for at, command, _ in self._commands if at != site)
        next(line for line in command.stderr if site in line and "unreachable" in line)

    def _export(self, site):
        if self._name not in self.cron.rows[site]:
            self.cron.export(site, self._name)
            self._loaded[site].add(self._name)

    def _load(self, sites):
        for site in sites:
            self._export(site)
        for command in [self.cron.start(site, self._name, model="") for site in sites]:
            code, _, said = finish(command)
            assert not code, said

    def _heal(self):
        self.fed.heal()
        for site in self.sites:
            for node in self.fed.nodes(site):
                if self.fed.state(site, node).pid is None:
                    self.fed.start(site, node)
        self.fed.wait_ready()
        for model in self.models:
            insist("agreement", partial(self._agree_on, model))

    def _agree_on(self, model):
        models = {client.jobs.model(model).model for client in self.clients.values()}
        return len(models) == len({self._read(site, model) for site in self.sites}) == 1

    def _spec(self, model):
        return ModelSpec(name=model, dataset="clicks", k=4, min_sites=len(self.sites) // 2 + 1)

    def _create(self, model):
        jobs = self.clients[self.random.choice(self.sites)].jobs
        insist("a model", partial(jobs.create_model, self._spec(model)))
        insist("every site having it", partial(jobs.wait_declared, model))

    def _consent(self, absent):
        for site in self._rest(absent):
            operator = OperatorClient(self.clients[site].connection)
            insist("a consent", partial(operator.consent_without, absent))

    def _rest(self, *away):
        return [site for site in self.sites if site not in away]

    def _home(self, model=None, at=None):
        jobs = self.clients[at or self.sites[-1]].jobs
        return insist("a home", partial(jobs.model, model or self.models[0])).model.home

    def _read(self, site, model):
        """The latest version. It notes all others that the site keeps."""
        client = self.clients[site]

        def seen(number):
            with client.model(model, number) as opened:
                job, rows = opened.manifest.job, opened.n_samples_
                night = job.removeprefix(f"{model}-")[: len(self._name)]
                total = float(opened.mean_.sum(dtype="f8") * rows)
                return Seen(opened.version, job, night, tuple(opened.absent_sites), rows, total)

        for kept in insist("the versions", partial(client.versions.history, model)):
            if (key := (site, model, kept.version, kept.job)) not in self._seen:
                self._seen[key] = insist("a version", partial(seen, kept.version))
                self.record.versions.setdefault(model, []).append(self._seen[key])
        return insist("the latest version", partial(seen, None))

    def close(self):
        for _, command, _ in self._commands:
            command.kill()
        for client in self.clients.values():
            client.close()


def run(folder, stories, seed, sites=3, models=2):
    settings = {"wan": None, "policy": "open", "threads": 1}
    with Federation(Path(folder, "sites"), sites, **settings) as federation:
        campaign = Campaign(federation, Path(folder), seed, models)
        try:
            return campaign.run(stories)
        finally:
            campaign.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--models", type=int, default=2)
    parser.add_argument("--nights", type=int, default=len(STORIES))
    parser.add_argument(
        "--story", action="append", choices=STORIES, help="only nights of this kind"
    )
    parser.add_argument("--outage", type=int, help="instead, so many nights without one site")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--folder", type=Path, help="keeps the nodes' logs")
    args = parser.parse_args()
    stories = ((args.story or STORIES) * args.nights)[: args.nights]
    random.Random(args.seed).shuffle(stories)
    stories = ["outage"] * args.outage + ["outage_ends"] if args.outage else stories
    with tempfile.TemporaryDirectory() as scratch:
        record = run(args.folder or scratch, stories, args.seed, args.sites, args.models)
    found = findings(record)
    versions = {(m, each.number) for m, seen in record.versions.items() for each in seen}
    commands = sum(len(night.commands) for night in record.nights)
    counts = f"{len(record.nights)} nights, {commands} commands, {len(versions)} versions"
    print(f"{counts}, {len(found)} findings", *found, sep="\n")
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
