"""Each site's votes for one home in each term, and one version under each number. No I/O, no clock.

A job commits only if all of its sites promise, and they are a majority. So any two jobs that can
commit share a site, and these rules, which that site applies alone, hold for the federation:

1. A model's term only rises, and a term belongs to one site.
2. A site promises no job of an earlier term than the model has there.
3. It promises no number that it has promised before, and in a new term only higher ones.
4. Once it knows of a later term, it takes an earlier home's commit only if a second site has it.
"""

from msgspec.structs import replace

from farspan.errors import NotReady
from farspan.jobs.api import Model
from farspan.jobs.protocol import Definition, Directive, Outcome
from farspan.jobs.state import Job, Jobs, Vote
from farspan.specs import MAX_SITES

MOVED = Outcome("refused", "the model's home moved to another site; submit a new job")


def is_majority(present: int, sites: int) -> bool:
    return 2 * present > sites


def enough_to_hear(sites: int) -> int:
    """Of any so many other sites, one has taken part in a given job that a site has missed."""
    return (sites - 1) // 2


def home_for(model: Model, present: list[str]) -> str:
    """The site that decides a job of these sites. All who ask pick the same one."""
    return model.home if model.home in present else present[0]


def moved(model: Model, site: str, sites: list[str]) -> Model:
    """With that home, in the next term that no other site can choose."""
    term = (model.term // MAX_SITES + 1) * MAX_SITES + sites.index(site)
    return replace(model, home=site, term=term)


def is_deposed(state: Jobs, definition: Definition) -> bool:
    """Whether this site has voted for a later home than the job's."""
    model = state.models.get(definition.model_name)
    return bool(model and model.id == definition.model.id and model.term > definition.model.term)


def gives_way(job: Job, directive: Directive) -> bool:
    """Whether a later home's job has the id of one that never began, and now never can."""
    old, new = job.definition.model, directive.definition.model
    is_alive = directive.outcome is None or directive.outcome.committed
    return is_alive and old.id == new.id and old.term < new.term and not (job.plan or job.committed)


def commit_of(state: Jobs, name: str, submitted_us: int) -> Outcome | None:
    """This site's last word on a deposed home's job."""
    job = state.find(name)
    if job and job.definition.submitted_us == submitted_us:
        if job.committed:
            return job.outcome
        if job.fenced:
            return None
    raise NotReady(f"this site may have had the commit of job {name}, and lost it")


def refusal(state: Jobs, definition: Definition) -> Outcome | None:
    """The ending of a job that this site may not vote for."""
    if is_deposed(state, definition):
        return MOVED
    model, number = definition.model, definition.version
    if definition.request.without and state.is_deleted(model):
        return Outcome("refused", f"model {model.spec.name} was deleted during the job")
    vote = state.votes.get(model.spec.name)
    if not (vote and number) or vote.job == definition.job:
        return None
    if number == vote.number or number <= _highest_of_others(vote, model):
        return Outcome(
            "refused",
            f"job {vote.job} has version {vote.number} of model {model.spec.name}, which site "
            f"{model.home} had not heard when it chose the number {number}; submit a new job",
        )
    return None


def _highest_of_others(vote: Vote, model: Model) -> int:
    """One home's jobs may arrive in any order, so only other homes' numbers bound them."""
    return vote.earlier if (vote.model_id, vote.term) == (model.id, model.term) else vote.number


def promise(state: Jobs, job: Job) -> None:
    """Only a job without some site needs a record: every later home took part in any other."""
    definition = job.definition
    if job.promised or job.outcome or job.presumed:
        return
    job.outcome = refusal(state, definition)
    job.promised = job.outcome is None
    model, old = definition.model, state.votes.get(definition.model_name)
    is_highest = old is None or old.number < definition.version
    if job.promised and definition.request.without and is_highest:
        earlier = _highest_of_others(old, model) if old else 0
        vote = Vote(definition.version, model.id, model.term, definition.job, earlier)
        state.votes[definition.model_name] = vote


def depose(state: Jobs) -> None:
    """Mark the jobs of earlier homes, and refuse those that cannot have committed."""
    for job in state.open.values():
        job.deposed |= is_deposed(state, job.definition)
        if job.deposed and not (job.promised or job.presumed):
            job.outcome = job.outcome or MOVED
