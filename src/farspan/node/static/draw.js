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
  "unexplained",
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

export const note = (text) => el("p", { class: "quiet" }, text);
export const badge = (tone, text) => el("span", { class: `badge ${tone}` }, text);

export function table(header, rows, whenEmpty) {
  if (!rows.length) return note(whenEmpty);
  const line = (tag, cells) => el("tr", {}, cells.map((cell) => el(tag, {}, cell)));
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
  const [left, right, step] = [90, 125, 22];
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
  return [el("div", {}, keys), chart(phases.length * step, "Time of each round", rows)];
}

// How much each round added to the captured variance, on a log scale.
export function convergence(history) {
  const points = history
    .map((captured, round) => ({ round, gain: (captured - history[round - 1]) / captured }))
    .filter((point) => Math.abs(point.gain) > 0);
  if (!points.length) return [note("No gain between rounds has been measured.")];
  const [left, top, bottom] = [80, 12, 180];
  const powers = points.map((point) => Math.log10(Math.abs(point.gain)));
  const low = Math.floor(Math.min(...powers));
  const high = Math.floor(Math.max(...powers)) + 1;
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
  const places = points.map((point, i) => [x(point.round), y(powers[i])]);
  const dots = places.map(([cx, cy], i) =>
    el("circle", { cx, cy, r: 4, class: points[i].gain > 0 ? "busy" : "warning" }, el("title", {}, percent(points[i].gain))),
  );
  const line = el("g", { class: "busy" }, el("polyline", { points: places.join(" ") }), dots);
  const caption = el("span", { class: "key busy" }, "gain in captured variance, by round");
  const losses = points.some((point) => point.gain < 0) ? el("span", { class: "key warning" }, "loss") : "";
  return [el("div", {}, caption, losses), chart(bottom + 28, "Gain of each round", marks, line)];
}
