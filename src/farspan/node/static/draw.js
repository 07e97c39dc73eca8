// Builds elements and charts. Strings always become text nodes, never markup.

const SVG_TAGS = new Set(["svg", "g", "rect", "line", "circle", "polyline", "text", "title"]);
const WIDTH = 620;
const MAX_PHASES = 40;
const WAITS = [
  "computing",
  "disk",
  "site network",
  "link bytes",
  "round trips",
  "other site",
  "event loop",
  "replay",
  "other jobs",
  "unexplained",
  "no link",
];

export function el(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().map((child) => child ?? "–"));
  return element;
}

// Gives `target` the children of `fresh`, but keeps every node that only needs mending.
function patch(target, fresh) {
  const [olds, news] = [[...target.childNodes], [...fresh.childNodes]];
  for (const old of olds.slice(news.length)) old.remove();
  news.forEach((node, place) => {
    const old = olds[place];
    if (!old) target.append(node);
    else if (!old.cloneNode().isEqualNode(node.cloneNode())) old.replaceWith(node);
    else patch(old, node);
  });
}

// Sets an element's content. Selected text survives, and the focus follows its link to another row.
export function fill(id, ...children) {
  const target = document.getElementById(id);
  const focused = target.contains(document.activeElement) ? document.activeElement : null;
  patch(target, el("div", {}, ...children));
  if (focused?.isConnected === false) {
    [...target.querySelectorAll("a")].find((link) => link.href === focused.href)?.focus({ preventScroll: true });
  }
}

export const note = (text) => el("p", { class: "quiet" }, text);
export const badge = (tone, text) => el("span", { class: `badge ${tone}` }, text);

// A column is left out if no row has a value in it.
export function table(header, rows, whenEmpty) {
  if (!rows.length) return note(whenEmpty);
  const isUsed = header.map((_, column) => rows.some((row) => row[column] != null));
  const line = (tag, cells) => el("tr", {}, cells.filter((_, column) => isUsed[column]).map((cell) => el(tag, {}, cell)));
  const body = el("tbody", {}, rows.map((row) => line("td", row)));
  return el("table", {}, el("thead", {}, line("th", header)), body);
}

export function bytes(count) {
  if (count == null) return null;
  const power = Math.min(4, Math.floor(Math.log10(Math.max(count, 1)) / 3));
  return `${(count / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(seconds) {
  if (seconds == null) return null;
  const size = Math.abs(seconds);
  if (size < 1) return `${Math.round(seconds * 1000)} ms`;
  if (size < 120) return `${seconds.toFixed(size < 10 ? 1 : 0)} s`;
  if (size < 7200) return `${(seconds / 60).toFixed(0)} min`;
  return size < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86400).toFixed(0)} days`;
}

export function percent(share) {
  if (share == null) return null;
  return `${(share * 100).toLocaleString("en", { maximumSignificantDigits: 2 })}%`;
}

const chart = (height, label, ...marks) =>
  el("svg", { viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": label }, ...marks);

const waitClass = (group) => `wait-${WAITS.indexOf(group)}`;

// A phase's time by group, each with its details. Its keys are "GROUP" or "GROUP: detail".
function waitsOf(phase) {
  const parts = Object.entries(phase.critical_path_s ?? {}).sort(([, a], [, b]) => b - a);
  return WAITS.map((group) => [group, parts.filter(([key]) => key.split(": ")[0] === group)]).filter(
    ([, own]) => own.length,
  );
}

// One bar a phase, split by what the job's critical path waited for.
export function timeline(allPhases) {
  if (!allPhases.length) return [note("No round has been timed.")];
  const phases = allPhases.slice(-MAX_PHASES);
  const [left, right, step] = [105, 125, 22];
  const scale = (WIDTH - left - right) / Math.max(1e-3, ...phases.map((phase) => phase.wall_s));
  const bar = (kind, fromS, seconds, tip) =>
    el("rect", { class: kind, x: left + fromS * scale, y: 2, width: seconds * scale, height: 17 }, el("title", {}, tip));
  const stack = (phase) => {
    let endS = 0;
    return waitsOf(phase).map(([group, parts]) => {
      const seconds = parts.reduce((sum, [, s]) => sum + s, 0);
      endS += seconds;
      const tip = parts.map(([key, s]) => `${key}, ${duration(s)}`).join("\n");
      return bar(waitClass(group), endS - seconds, seconds, tip);
    });
  };
  const rows = phases.map((phase, row) =>
    el(
      "g",
      { transform: `translate(0 ${row * step})` },
      el("text", { y: 11 }, phase.name),
      bar("wall", 0, phase.wall_s, `wall time, ${duration(phase.wall_s)}`),
      stack(phase),
      el("text", { x: WIDTH - 65, y: 11, "text-anchor": "end" }, duration(phase.wall_s)),
      el("text", { x: WIDTH, y: 11, "text-anchor": "end" }, bytes(phase.sent_bytes)),
    ),
  );
  const seen = new Set(phases.flatMap(waitsOf).map(([group]) => group));
  const keys = WAITS.filter((group) => seen.has(group)).flatMap((group) => [
    el("span", { class: `key ${waitClass(group)}` }, group),
    " ",
  ]);
  const cut = allPhases.length > MAX_PHASES ? note(`The last ${MAX_PHASES} phases. The report has all.`) : "";
  return [el("div", {}, keys), cut, chart(phases.length * step, "Time of each round", rows)];
}

// How much each round added to the captured variance, on a log scale.
export function convergence(history) {
  const points = history.slice(1).map((captured, i) => ({ round: i + 1, gain: (captured - history[i]) / captured }));
  const powers = points.map((point) => Math.log10(Math.abs(point.gain)));
  const measured = powers.filter(Number.isFinite);
  if (!measured.length) return [note("No gain between rounds has been measured.")];
  const [left, top, bottom] = [80, 12, 180];
  const low = Math.floor(Math.min(...measured));
  const high = Math.floor(Math.max(...measured)) + 1;
  const y = (power) => bottom - ((power - low) / (high - low)) * (bottom - top);
  const x = (round) => left + ((round - 0.5) / (history.length - 1)) * (WIDTH - left);
  const marks = [];
  for (let power = low; power <= high; power += Math.ceil((high - low) / 6)) {
    const label = power < -7 ? `1e${power + 2}%` : percent(10 ** power);
    marks.push(
      el("line", { x1: left, x2: WIDTH, y1: y(power), y2: y(power) }),
      el("text", { x: left - 8, y: y(power), "text-anchor": "end" }, label),
    );
  }
  for (let round = 1; round < history.length; round += Math.ceil(history.length / 16)) {
    marks.push(el("text", { x: x(round), y: bottom + 16, "text-anchor": "middle" }, round));
  }
  const places = points.map((point, i) => [x(point.round), y(Number.isFinite(powers[i]) ? powers[i] : low)]);
  const dots = points.map(({ round, gain }, i) => {
    const [cx, cy] = places[i];
    const tip = el("title", {}, `round ${round}: ${percent(gain)}`);
    return el("circle", { cx, cy, r: 4, class: gain < 0 ? "warning" : "busy" }, tip);
  });
  const line = el("g", { class: "busy" }, el("polyline", { points: places.join(" ") }), dots);
  const caption = el("span", { class: "key busy" }, "gain in captured variance, by round");
  const losses = points.some((point) => point.gain < 0) ? el("span", { class: "key warning" }, "loss") : "";
  return [el("div", {}, caption, losses), chart(bottom + 28, "Gain of each round", marks, line)];
}
