"""A disk from before a site's restore never wins over the history that followed the restore."""

import pytest

from tests.sitelog.simulation import Simulation

TODAY_S = 1.8e9


def settle(simulation):
    simulation.calm()
    assert simulation.run_until(simulation.healthy, 60)
    simulation.run_until(lambda: False, 1)


def restart(simulation, disks=None):
    for name, node in simulation.nodes.items():
        simulation.stop(node)
        node.disk = (disks or {}).get(name, node.disk)
    settle(simulation)


def write(simulation, command):
    (leader,) = simulation.leading()
    index = leader.core.leadership.append(0, "t", command)
    assert simulation.run_until(lambda: leader.machine.applied >= index, 5)
    settle(simulation)
    return leader.table.state[0]


def set_clocks(simulation, *offsets_s):
    for node, offset_s in zip(simulation.nodes.values(), offsets_s * 7, strict=False):
        node.skew_s = TODAY_S + offset_s


def restored(seed, clocks_before, clocks_after):
    """A site after its restore, the state of its table, and a disk from before."""
    simulation = Simulation(seed)
    simulation.check = lambda node: list(node.machine.catch_up(node.core.journal))
    set_clocks(simulation, 0)
    settle(simulation)
    backup = {name: node.disk for name, node in simulation.nodes.items()}
    set_clocks(simulation, *clocks_before)
    for _ in range(6):
        restart(simulation)
    write(simulation, b"\x01")
    (old,) = simulation.leading()
    disk = old.disk
    set_clocks(simulation, *clocks_after)
    restart(simulation, backup)
    return simulation, write(simulation, b"\x02"), old, disk


def states(simulation):
    return {node.table.state[0] for node in simulation.nodes.values()}


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("clocks_before", [(0,), (1e8,)], ids=["right", "leapt"])
def test_an_old_disk_does_not_take_a_running_site_over(seed, clocks_before):
    simulation, state, node, disk = restored(seed, clocks_before, (0,))
    simulation.stop(node)
    node.disk = disk
    settle(simulation)
    assert states(simulation) == {state}


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("wrong_s", [0, 1e8])
def test_an_old_disk_does_not_win_the_restart_of_a_whole_site(seed, wrong_s):
    simulation, state, node, disk = restored(seed, (0, wrong_s, 0), (0, -wrong_s, 0))
    restart(simulation, {node.name: disk})
    assert states(simulation) == {state}


@pytest.mark.parametrize("seed", range(12))
def test_an_old_disk_does_not_win_a_restart_though_all_clocks_had_leapt(seed):
    simulation, state, node, disk = restored(seed, (1e8,), (0,))
    restart(simulation, {node.name: disk})
    assert states(simulation) == {state}


def test_a_site_elects_leaders_whatever_year_its_clocks_show():
    simulation, state, _, _ = restored(0, (0,), (1e11,))
    restart(simulation)
    assert states(simulation) == {state}
    assert simulation.leading()[0].core.term < 2**64
