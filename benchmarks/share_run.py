"""Runs a load, a cold job, nights with faults and their check on many machines, unattended.

    python benchmarks/share_run.py machine FOLDER OUT --address HOST:PORT PLAN -- SHAPE
    python benchmarks/share_run.py drive FOLDER OUT PLAN -- SHAPE       # on one further machine

FOLDER is from `machines.py configure`, and SHAPE is as for deployed_nights.py. Both PLAN and SHAPE
are the same everywhere. Each step appends its time and its figures to OUT/run.log as it ends.

The driver declares the model, commits the loads and submits the jobs. It begins no night that would
end after --check-at, and cancels any job that still runs then. The machines learn how far the run
has come only from their own nodes. Each loads its part of the rows, and restarts its node if that
ends. Those of the first site also save their items of each version as it appears. At the end they
stop their nodes and check all versions in one go, and the first of them logs the findings.

The first site's last machine destroys its node and that node's disk in night --destroyed. The one
before it kills its node in night --killed, and the one that leads in night --leader-killed. If
another machine is lost, the check cannot begin. Then end the script on the others, and start it
there again with `--without HOST:PORT --check-at 0`.

In the check, every machine sends to all others at once. With over 100 of them, first give TCP more
memory, or a connection may stall: journal/whole-share.md has the settings.
"""

import argparse
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

from farspan.client.connection import Connection
from farspan.client.jobs import JobsClient
from farspan.client.operator import OperatorClient
from farspan.client.rows import RowsClient
from farspan.config import split_address
from farspan.errors import FarspanError

DATASET = "events"
ENDED = "ended"  # an empty dataset, which the driver creates after its last job
LOOK_S = 3
RESTART_S = 20
HELP_AFTER_S = 240  # after its own part of the load, a machine helps with what is still missing
GRACE_S = 90  # after --check-at, for the driver to say that it has ended
LOADERS = 16


class Run:
    """What the driver and the machines share."""

    def __init__(self, options):
        self.options, self._began_s = options, time.time()
        config = json.loads((options.folder / "federation.json").read_text())
        self.data = options.folder / config["data_dir"]
        self.sites = {
            site: [node["address"] for node in own["nodes"].values()]
            for site, own in config["sites"].items()
        }
        self.first = next(iter(self.sites))
        self.nights = int(options.shape[options.shape.index("--nights") + 1])
        options.out.mkdir(parents=True, exist_ok=True)
        self.log = (options.out / "run.log").open("a", buffering=1)

    def note(self, text):
        print(f"[{time.strftime('%T')}, {time.time() - self._began_s:.0f} s] {text}", file=self.log)

    def profile(self, site):
        return self.options.folder / f"{site}.toml"

    def start(self, script, *arguments):
        command = sys.executable, Path(__file__).with_name(script), *arguments
        return subprocess.Popen([*map(str, command)], stdout=self.log, stderr=self.log)

    def step(self, command, site, *arguments, stop=lambda: False):
        """One command of deployed_nights.py. Returns whether it succeeded before `stop()`."""
        what = " ".join(map(str, (command, site, *arguments)))[:80]
        common = command, self.profile(site), *self.options.shape
        common += "--site", list(self.sites).index(site)
        with self.start("deployed_nights.py", *common, *arguments) as process:
            while process.poll() is None:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(LOOK_S)
                if stop():
                    process.kill()
        self.note(f"{what}: {'failed or stopped' if process.returncode else 'done'}")
        return not process.returncode

    def insist(self, *step, stop):
        """Tries a `step` again until it succeeds, or until `stop()`."""
        while not stop():
            if self.step(*step, stop=stop):
                return True
            time.sleep(LOOK_S)
        return False

    def is_late(self, needed_s=0):
        return time.time() + needed_s > self.options.check_at


def answer(question):
    """None while a site cannot say."""
    with suppress(FarspanError, OSError):
        return question()


def wait_until(question, most_s=math.inf):
    deadline_s = time.time() + most_s
    while not answer(question) and time.time() < deadline_s:
        time.sleep(LOOK_S)


def job_of(night):
    return f"night-{night}"


def drive(options):
    run = Run(options)
    rows = {site: RowsClient(Connection(run.profile(site))) for site in run.sites}
    jobs = JobsClient(Connection(run.profile(run.first)))

    def at_all_sites(work):
        with ThreadPoolExecutor(len(run.sites)) as pool:
            return all(list(pool.map(work, run.sites)))

    def is_staged(site):
        names = [load.id for load in rows[site].loads(DATASET)]  # without what they miss
        missing = sum(len(rows[site].loads(DATASET, name)[-1].missing) for name in names)
        run.note(f"site {site} lacks {missing} batches")
        return not missing or run.is_late()

    def load(site):
        run.insist("begin", site, stop=run.is_late)
        while not answer(lambda: is_staged(site)):
            time.sleep(3 * LOOK_S)
        return True

    def night(number):
        def commit(site):
            """A commit sends back the staged batches that have a copy on a node which is down."""
            while not run.step("commit", site, "--night", number, stop=run.is_late):
                if not run.insist("load", site, "--rest", stop=run.is_late):
                    return False
            return True

        job = "--night", number, "--job", job_of(number)
        job += "--record", options.out / f"{job_of(number)}.json"
        return at_all_sites(commit) and run.step("run", run.first, *job, stop=run.is_late)

    try:
        at_all_sites(lambda site: run.start("machines.py", "wait", run.profile(site)).wait())
        run.insist("declare", run.first, stop=run.is_late)
        at_all_sites(load)
        last_s = 0
        for number in range(run.nights + 1):
            began_s = time.time()
            if run.is_late(last_s) or not night(number):
                answer(partial(jobs.cancel, job_of(number)))
                break
            last_s = (time.time() - began_s) * bool(number)
    finally:
        wait_until(lambda: rows[run.first].create_dataset(ENDED, columns=1))
        run.note("the jobs have ended")


class Machine(Run):
    def __init__(self, options):
        super().__init__(options)
        self._site = next(site for site, own in self.sites.items() if options.address in own)
        self._place = (addresses := self.sites[self._site]).index(options.address)
        connection = Connection(self.profile(self._site))
        connection.addresses = [options.address]
        self._rows, self._jobs = RowsClient(connection), JobsClient(connection)
        self._operator = OperatorClient(connection)
        self._faults = [  # each with its night, and whether this machine is the one to fail
            (options.killed, lambda: options.address == addresses[-2], False),
            (options.leader_killed, self._leads, False),
            (options.destroyed, lambda: options.address == addresses[-1], True),
        ] * (self._site == self.first)
        lost = [*options.without, *addresses[-1:] * bool(options.destroyed)]
        self._judges = [address for address in self.sites[self.first] if address not in lost]
        self._stopping = threading.Event()
        self._keeper = threading.Thread(target=self._keep_node_up)

    def run(self):
        self._keeper.start()
        try:
            self._load()
            for fault in self._faults:
                if fault[0] is not None:
                    threading.Thread(target=self._fail, args=fault, daemon=True).start()
            if self.options.address in self._judges:
                self._check()
        finally:
            self._keeper.join()

    def _keep_node_up(self):
        options = self.options
        command = "node", options.folder, options.address, "--records", options.records
        while not self._stopping.is_set():
            self.start("machines.py", *command, *options.node.split()).wait()
            self.note("the node has ended")
            self._stopping.wait(RESTART_S)

    def _signal_node(self, number):
        path = self.options.records / f"{self._site}-n{self._place:03}.pid"
        with suppress(ProcessLookupError):
            os.kill(int(path.read_text()), number)

    def _has_ended(self):
        has_said = answer(lambda: ENDED in [each.name for each in self._rows.datasets()])
        return has_said or self.is_late(-GRACE_S)

    def _load(self):
        def is_done():
            return answer(lambda: self._jobs.status(job_of(0))) or self.is_late()

        def has_begun():
            return len(self._rows.loads(DATASET)) > 2 * self.nights

        wait_until(lambda: is_done() or has_begun())
        part = "--part", self._place, "--parts", len(self.sites[self._site])
        part += "--via", self.options.address, "--loaders", LOADERS
        while self.insist("load", self._site, *part, stop=is_done):
            part = *part, "--rest"
            wait_until(is_done, HELP_AFTER_S)

    def _leads(self):
        members = answer(self._operator.members) or ()
        return any(each.leader and each.address == self.options.address for each in members)

    def _fail(self, night, is_victim, destroys):
        """The victim is chosen before the wait, so that no next leader takes itself for it."""

        def is_in_a_round():
            progress = self._jobs.status(job_of(night)).progress
            return progress and progress.phase == "round"

        wait_until(is_in_a_round)
        if not is_victim():
            return
        time.sleep(self.options.fault_after_s)
        if destroys:
            self._stopping.set()
        self._signal_node(signal.SIGKILL)
        self.note(f"{'destroyed' if destroys else 'killed'} the node")
        if destroys:
            shutil.rmtree(self.data / self._site / f"n{self._place:03}", ignore_errors=True)

    def _take(self, night, part):
        def version():
            status = self._jobs.status(job_of(night))
            return status.state == "committed" and status.version

        wait_until(lambda: self._has_ended() or version())
        which = "--night", night, "--version", (number := answer(version))
        return bool(number) and any(self.step("take", self._site, *part, *which) for _ in range(3))

    def _check(self):
        from real_night.peers import Peers  # it imports numpy, which the other machines never need

        own, folder = self._judges.index(self.options.address), self.options.claims
        part = "--folder", folder, "--part", own, "--parts", len(self._judges)
        taken = [self._take(night, part) for night in range(self.nights + 1)]
        wait_until(self._has_ended)
        ports = (split_address(address) for address in self._judges)
        peers = [f"{host}:{port + self.options.check_ports}" for host, port in ports]
        with closing(Peers(peers, own)) as others:
            judged = (others.sum(taken) == len(peers)).nonzero()[0].tolist()
        self._stopping.set()
        self._signal_node(signal.SIGKILL)
        for first in range(0, len(judged), step := self.options.judged_at_once):
            some = judged[first : first + step]
            self.step("judge", self._site, *part, "--judged", *some, "--peers", *peers)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("role", choices=["machine", "drive"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--check-at", type=float, required=True, help="in seconds since 1970")
    parser.add_argument("--killed", type=int, help="the night")
    parser.add_argument("--leader-killed", type=int, help="the night")
    parser.add_argument("--destroyed", type=int, help="the night")
    parser.add_argument("--fault-after-s", type=float, default=30, help="of its first round")
    parser.add_argument("--address", metavar="HOST:PORT", help="of this machine's node")
    parser.add_argument("--node", default="", help="more options for `machines.py node`")
    parser.add_argument("--records", type=Path, default=Path("records"), help="of the meters")
    parser.add_argument("--claims", type=Path, default=Path("claims"), help="for saved versions")
    parser.add_argument("--check-ports", type=int, default=1000, help="above the nodes' ports")
    parser.add_argument("--judged-at-once", type=int, default=4, help="2 for 40M rows in 16 GiB")
    parser.add_argument("--without", nargs="+", default=[], help="lost machines' addresses")
    own, shape = (sys.argv[1 : (at := sys.argv.index("--"))], sys.argv[at + 1 :])
    options = parser.parse_args(own, argparse.Namespace(shape=shape))
    drive(options) if options.role == "drive" else Machine(options).run()


if __name__ == "__main__":
    main()
