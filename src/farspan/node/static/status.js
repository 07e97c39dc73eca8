// Polls this node's status and draws it. The address's fragment names the job that is shown.

import { badge, bytes, convergence, duration, el, fill, note, percent, table, timeline } from "./draw.js";

const POLL_MS = 2000;
const TIMEOUT_MS = 10000;
const ANSWER_MS = 60000;
const NODE_STATES = ["up", "draining", "not ready", "down"];
const NOTICED_WAIT_S = 10;
const LINKS_WITHIN_S = 10;
const NOT_MEASURED = "not measured";
const NOISY = "Each round's figure includes the privacy noise, so small gains and losses mean nothing.";
const TONES = {
  up: "good",
  committed: "good",
  draining: "busy",
  running: "busy",
  committing: "busy",
  "not ready": "warning",
  waiting: "warning",
  down: "critical",
  refused: "critical",
  failed: "critical",
};

let status = null;
let polledMs = 0; // when `status` was asked for
let answer = null; // to "Ask every site", while it is shown
let shownJob = null;
let opened = { job: null, manifest: null };

const byId = (id) => document.getElementById(id);
const toned = (state, text = state) => badge(TONES[state] ?? "idle", text);
const ago = (timeUs) => `${duration(Math.max(0, status.now_us - timeUs) / 1e6)} ago`;
const clock = (timeUs) => `${new Date(timeUs / 1000).toISOString().slice(11, 19)} UTC`;
const coded = (text) => text.split("`").map((part, i) => (i % 2 ? el("code", {}, part) : part));
const jobLink = (name, text = name) => el("a", { href: `#${name}` }, text);
const ended = (job) => ["committed", "refused", "cancelled", "failed", "deleted"].includes(job.state);

async function get(segments, query = {}) {
  const path = `/v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(query)}`;
  const reply = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await reply.json();
  if (!reply.ok) throw new Error(body.message);
  return body;
}

function problemCard({ severity = "warning", cause, advice }) {
  return el("div", { class: `problem ${severity}` }, el("strong", {}, coded(cause)), el("p", {}, coded(advice)));
}

function drawHeader() {
  const [gravest] = status.problems;
  const count = status.problems.length;
  const verdict = gravest ? `${count} problem${count > 1 ? "s" : ""}` : "healthy";
  document.title = `${status.site}: ${verdict} · farspan`;
  fill("title", `Site ${status.site}`);
  fill("verdict", badge(gravest?.severity ?? "good", verdict));
  fill("source", `seen from node ${status.node} at ${clock(status.now_us)}`);
  fill("problems", status.problems.map(problemCard));
}

function drawNodes() {
  const rows = status.nodes.map((node) => [
    node.node,
    toned(node.state),
    node.role,
    node.address,
    node.threads,
    node.health?.device,
    bytes(node.health?.free_disk_bytes),
    node.health && duration((node.health.now_us - node.health.started_us) / 1e6),
    node.zone,
  ]);
  const header = ["node", "state", "role", "address", "threads", "device", "free disk", "up for", "zone"];
  fill("nodes", note(margin(status.survival)), table(header, rows));
}

function margin({ copies, now, limits }) {
  const disks = ["no disk", "any one disk", "any two disks"][now.disks];
  const words = `With ${copies} copies, the site can now lose ${disks}${now.zone ? ", or any one zone" : ""}.`;
  return [words, ...limits].join(" ");
}

function drawLinks() {
  const state = ({ reachable }) =>
    reachable == null ? toned("idle") : reachable ? toned("up") : toned("down", "unreachable");
  const rows = Object.entries(status.links).map(([site, link]) => [
    site,
    state(link),
    link.gateway && `${site}/${link.gateway}`,
    link.reachable === false ? null : duration(link.round_trip_s),
    link.bytes_per_s && `${(link.bytes_per_s / 125e3).toFixed(0)} Mbit/s`,
    duration(link.clock_offset_s),
  ]);
  const header = ["site", "state", "its gateway", "round trip", "speed to here", "clock offset"];
  fill("links", table(header, rows, "This is the only site."));
}

const isWaiting = (job) =>
  job.state === "waiting" ||
  job.holdups.length > 0 ||
  (job.state === "running" && Math.max(...Object.values(job.waiting_for)) >= NOTICED_WAIT_S);

function jobState(job) {
  if (job.rolled_back) return "rolled back";
  if (job.held_back.length) return "held back";
  const awaited = Object.keys(job.waiting_for).join(", ");
  if (job.progress?.resumed > 2 && !ended(job)) return `stalled in ${job.progress.phase}`;
  if (isWaiting(job) && awaited) return `waiting for ${awaited}`;
  if (job.state !== "running" || !job.progress) return job.state;
  const { phase, round, rounds_estimate: estimate } = job.progress;
  return phase === "round" ? `round ${round} of about ${estimate}` : phase;
}

const jobBadge = (job) =>
  job.rolled_back || job.held_back.length || isWaiting(job)
    ? badge("warning", jobState(job))
    : toned(job.state, jobState(job));

function drawJobs(selected) {
  const rows = status.jobs.map((job) => {
    const spent = job.wan_bytes ?? job.sent_bytes;
    const whose = job.wan_bytes == null ? "from here" : "in all";
    const current = job.job === selected?.job ? "true" : null;
    return [
      el("a", { href: `#${job.job}`, "aria-current": current }, job.job),
      job.request.model,
      job.version,
      jobBadge(job),
      `${ago(job.submitted_us)} by ${job.submitter}`,
      duration(job.seconds),
      [el("meter", { value: spent, max: job.cap_bytes }), `${bytes(spent)} ${whose}`],
      bytes(job.cap_bytes),
    ];
  });
  const header = ["job", "model", "version", "state", "submitted", "took", "sent", "cap"];
  fill("jobs", table(header, rows, "No job yet. Start one with farspan job submit."));
}

const setback = (job) =>
  job ? toned(job.state, jobLink(job.job, `last job ${job.state}`)) : toned("failed", "last job lost");

const figure = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

function guarantee(total) {
  if (!total) return total;
  if (!total.complete && !total.epsilon) return "unknown";
  return `${figure(total.epsilon)} at delta ${total.delta}${total.complete ? "" : ", without jobs whose epsilon is unknown"}`;
}

function budget(standing, policy) {
  if (!standing) return [`none: policy ${policy}`, null, null];
  const [spent, limit, unit] = standing.epsilon_limit
    ? [standing.epsilon_spent, standing.epsilon_limit, "epsilon"]
    : [standing.spent, standing.limit, "exposure"];
  const sharing = standing.shared_with.length ? `, with ${standing.shared_with.join(", ")}` : "";
  const noise = standing.noise > 1 ? `, at ${standing.noise.toFixed(1)} times the noise` : "";
  return [
    [el("meter", { value: spent, max: limit }), `${unit} ${figure(spent)} of ${limit}${sharing}`],
    `${standing.nights_left ?? "renews"}${noise}`,
    guarantee(standing.total),
  ];
}

function boundedRows(bounded) {
  if (!bounded) return null;
  const { long_rows: rows, row_bound: bound, removed_share: share } = bounded;
  const far = bounded.far_rows
    ? `; ${bounded.far_rows.toLocaleString("en")} moved to the distance bound, which removed ${percent(bounded.far_share)} of the squared distances`
    : "";
  return `${rows.toLocaleString("en")} rows scaled down to ${figure(bound)}, which removed ${percent(share)} of the sum of squares${far}`;
}

function drawStores() {
  const models = Object.entries(status.models).map(([name, latest]) => [
    name,
    latest ? jobLink(latest.job, latest.version) : toned("not ready"),
    latest && ago(latest.cutoff_us),
    latest?.rows.toLocaleString("en"),
    latest && (percent(latest.missed_estimate) ?? NOT_MEASURED),
    boundedRows(status.bounded[name]),
    latest?.copies,
    name in status.setbacks ? setback(status.setbacks[name]) : null,
  ]);
  const modelHeader = ["model", "version", "snapshot", "rows", "variance missed", "row bound, at this site", "copies", ""];
  fill("models", table(modelHeader, models, "No model yet."));
  const datasets = status.datasets.map((dataset) => [
    dataset.name,
    dataset.owner,
    dataset.columns.toLocaleString("en"),
    dataset.awaited_items?.toLocaleString("en") ?? "",
    bytes(dataset.stored_bytes),
    ...budget(dataset.exposure, status.policy),
  ]);
  const datasetHeader = ["dataset", "owner", "columns", "awaited", "stored", "budget spent", "nights left", "total epsilon"];
  fill("datasets", table(datasetHeader, datasets, "No dataset yet."));
}

// A finished job's rounds are in its version's manifest, which is final once it has `seconds`.
async function manifestOf(job) {
  if (job.state !== "committed") return null;
  if (opened.job !== job.job || opened.manifest?.seconds === null) {
    const reply = await get(["models", job.request.model, "versions", job.version]).catch(() => null);
    if (!reply) return null;
    opened = { job: job.job, manifest: reply.manifest };
  }
  return opened.manifest;
}

// The job that the address names, which may be too old for the list, or else the newest.
async function chosenJob() {
  const name = location.hash.slice(1);
  if (!name) return status.jobs[0];
  const listed = status.jobs.find((job) => job.job === name);
  return listed ?? get(["jobs", name]).catch((error) => ({ job: name, unknown: error.message }));
}

// A figure of a version that is null was not measured, which is not the same as zero.
function accuracyFacts({ solution: { quality, privacy, secure }, settings, model, total_privacy: total }) {
  const cost = quality.privacy_cost + quality.shield_cost;
  const isPrivate = quality.exposure != null || cost > 0;
  const missed = quality.missed_estimate == null ? cost || null : quality.missed_estimate + cost;
  const accepted = settings.max_privacy_cost ?? model.max_privacy_cost;
  const resolved = quality.resolved_items;
  return {
    "variance missed in all, estimated": percent(missed) ?? NOT_MEASURED,
    "lost to privacy, of exact PCA's variance": isPrivate ? `${percent(cost)}, with ${percent(accepted)} accepted` : null,
    "of that, what noise may hide": quality.exposure == null ? null : (percent(quality.unseen_cost) ?? NOT_MEASURED),
    "sums between sites": secure ? "all masked" : null,
    "row bound": privacy && `${figure(privacy.row_bound)}; about ${percent(privacy.bounded_share)} of rows were scaled down`,
    "far rows that noise may hide": privacy?.possible_far_rows
      ? `${privacy.possible_far_rows}, whose clipping would have cost up to ${percent(privacy.possible_far_cost)}`
      : null,
    "epsilon of this job": privacy && guarantee({ ...privacy, complete: true }),
    "total epsilon": guarantee(total),
    "items above the noise":
      resolved == null
        ? null
        : `${percent(resolved)}, with ${percent(quality.resolved_entries) ?? "an unknown share"} of the entries`,
    exposure: quality.exposure?.toPrecision(3),
  };
}

async function drawDetail(job) {
  if (job?.job !== shownJob || !job || job.unknown || ended(job)) showAnswer([]);
  else dropOldAnswer(job);
  shownJob = job?.job ?? null;
  const manifest = job && (await manifestOf(job));
  if ((job?.job ?? null) !== shownJob) return;
  byId("detail").hidden = !job;
  if (!job) return;
  fill("job-title", `Job ${job.job}`);
  const phases = manifest?.timeline[status.site] ?? job.progress?.timeline ?? [];
  byId("charts").hidden = !manifest && !phases.length;
  byId("ask-why").hidden = Boolean(job.unknown) || ended(job);
  if (job.unknown) return fill("job-facts", note(job.unknown));
  const quality = manifest?.solution.quality ?? job.progress;
  const waits = Object.keys(job.waiting_for).length ? job.waiting_for : (job.progress?.waiting_on_nodes ?? {});
  const facts = {
    state: jobBadge(job),
    "held back because": job.held_back.join("; "),
    model: `${job.request.model}, version ${job.version}`,
    submitted: ago(job.submitted_us),
    home: job.home,
    coordinator: job.plan?.coordinator,
    rounds: manifest?.solution.rounds,
    drift: manifest?.drift == null ? null : figure(manifest.drift),
    ...(manifest ? accuracyFacts(manifest) : { "still to gain by more rounds": percent(quality?.missed_estimate) }),
    "waiting on": Object.entries(waits).map(([who, s]) => `${who} (${duration(s)})`).join(", "),
    cause: job.holdups.map((each) => each.cause).join("; "),
    "deadline in": ended(job) ? null : duration((job.deadline_us - status.now_us) / 1e6),
    reason: job.reason,
  };
  const shown = (value) => (typeof value === "string" ? coded(value) : value);
  const known = Object.entries(facts).filter(([, value]) => value != null && value !== "");
  fill("job-facts", known.map(([name, value]) => el("div", {}, el("dt", {}, name), el("dd", {}, shown(value)))));
  fill("timeline", timeline(phases));
  const isNoisy = manifest ? quality.exposure != null : status.datasets.some((dataset) => dataset.exposure);
  fill("convergence", convergence(quality?.history ?? []), isNoisy && quality?.history.length > 1 ? note(NOISY) : "");
}

// What is wrong, as far as this site knows without asking the others.
const troubles = (job) => [
  ...Object.keys(job.waiting_for).map((site) => `waiting for ${site}`),
  ...job.holdups.map(({ kind, subject }) => `${kind} at ${subject}`),
  ...status.problems.map(({ subject }) => subject),
];

// An answer goes once one of its troubles is over. Other sites' may end unseen, so it also expires.
function dropOldAnswer(job) {
  if (!answer || polledMs < answer.cameMs) return;
  const left = troubles(job);
  if (polledMs < answer.cameMs + ANSWER_MS && answer.troubles.every((each) => left.includes(each))) return;
  showAnswer(note(`The answer of ${answer.time} is out of date. Ask again.`));
}

function showAnswer(parts, about = null) {
  answer = about;
  fill("why", parts);
}

// Only on request: the questions cross the links, and count against the job's byte cap.
async function askWhy() {
  const job = shownJob;
  showAnswer(note("Asking…"));
  const why = await get(["jobs", job, "why"]).catch((error) => error);
  if (job !== shownJob) return;
  if (why instanceof Error) return showAnswer(note(`No answer at ${clock(status.now_us)}: ${why.message}`));
  const time = clock(why.status.deadline_us - why.deadline_in_s * 1e6);
  const left = why.seconds_left == null ? "" : ` About ${duration(why.seconds_left)} left.`;
  const parts = [
    note(`As of ${time}. The sites that answered had sent ${bytes(why.spent_bytes)}.${left}`),
    ...(why.findings.length ? why.findings.map(problemCard) : [note("Nothing holds it up.")]),
    table(["site", "doing"], Object.entries(why.stages), "No site answered."),
  ];
  showAnswer(parts, { time, cameMs: performance.now(), troubles: troubles(why.status) });
}

// Links to the site's other nodes, with those that were up first.
function otherNodes() {
  const others = (status?.nodes ?? []).filter((node) => node.node !== status.node);
  const stateOf = (node) => (node.health ? node.state : "down");
  return NODE_STATES.flatMap((state) =>
    others
      .filter((node) => stateOf(node) === state)
      .map((node) => el("a", { href: `https://${node.address}/` }, node.node + (state === "up" ? "" : ` (was ${state})`))),
  );
}

async function draw() {
  if (!status) return;
  const hash = location.hash;
  const selected = await chosenJob();
  if (hash !== location.hash) return;
  drawHeader();
  drawNodes();
  drawLinks();
  drawJobs(selected);
  drawStores();
  await drawDetail(selected);
}

async function poll() {
  try {
    const askedMs = performance.now();
    status = await get(["status"], { links_within_s: LINKS_WITHIN_S });
    polledMs = askedMs;
    document.body.classList.remove("stale");
    await draw().catch(reportError);
  } catch (error) {
    const links = otherNodes().flatMap((link, place) => [place ? ", " : " ", link]);
    document.body.classList.add("stale");
    document.title = "no answer · farspan";
    fill("verdict", badge("critical", `This node does not answer (${error.message}).`), links.length ? " Try" : "", links);
  }
  setTimeout(poll, POLL_MS);
}

byId("ask-why").addEventListener("click", askWhy);
const reveal = () => location.hash && byId("detail").scrollIntoView({ block: "nearest" });
addEventListener("hashchange", () => draw().then(reveal));
poll().then(reveal);
