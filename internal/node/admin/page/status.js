import { count, duration, figure, html, keys, keysOf, linkTo, number, partLink, selection, show, size, table, time, writes } from "./dom.js";
import { drawFamily } from "./graph.js";
import { showTraffic } from "./tenants.js";

const refreshMillis = 2000, trafficMillis = 5000;
// Status asks every node, so a large cluster is left alone for this many times as long as it took.
const restFactor = 4;
const timeoutMillis = 60000;
// Above this many nodes, those with nothing to report shrink to tiles.
const maxCards = 24;
// Longer lists are cut short. The commands print all of them.
const maxHoles = 50, maxParts = 500;

async function get(path) {
  // location.origin drops any user name and password, which fetch would refuse.
  const url = new URL(`admin/v1/${path}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMillis) });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({}));
  throw new Error(failure.error ?? `HTTP ${response.status}`);
}

function setVerdict(text, tone) {
  const verdict = document.getElementById("verdict");
  verdict.textContent = text;
  verdict.className = `badge ${tone}`;
  document.title = `${text} · Stemma`;
}

function showSummary(status) {
  const { outlook } = status, refusal = status.refusing.writes + status.refusing.queries > 0;
  if (refusal && status.holes + status.doubts === 0) setVerdict("Requests are refused", "bad");
  else if (status.converged) setVerdict("Converged", "good");
  else if (status.holes + status.doubts > 0) setVerdict("Rows are missing", "bad");
  else setVerdict(status.progress.bytes_short > 0 || status.wants > 0 && !status.nodes.some(isDown) ? "Healing" : "Not converged", "warn");

  const { control, nodes, progress } = status;
  show("control", control.up ? `Control: ${control.active}` : "Control is down: a node that starts takes no writes",
    control.processes?.length > 0 && ` · ${control.processes.filter((process) => process.up).length} of ${control.processes.length} up`,
    control.braked && " · braked", control.rebuilding && " · rebuilding");
  const up = nodes.filter((node) => !isDown(node) && ["ok", "slow"].includes(node.health)).length;
  const headline = (topic, tone, text, attributes = {}) =>
    Boolean(text) && html("p", attributes, html("span", { class: `badge ${tone}` }, topic), " ", html("b", {}, withCommands(text)));
  show("summary",
    refusal ? headline("refusing", "bad", outlook.clients, { role: "alert" })
      : headline("clients", nodes.some((node) => node.late) || status.shards === 0 ? "warn" : "good", outlook.clients),
    headline("down", "bad", outlook.down),
    headline("three copies", "warn", outlook.three_copies),
    html("div", { class: "figures" },
      figure(`${up} / ${nodes.length}`, "nodes working", up < nodes.length && "bad"),
      figure(status.three_copies ? "3" : "Under 3", "copies of every row", status.three_copies ? "good" : "warn"),
      figure(size(status.bytes_on_two_copies), "on two copies", status.bytes_on_two_copies > 0 && "warn"),
      figure(size(status.bytes_on_one_copy), "on one copy", status.bytes_on_one_copy > 0 && "bad"),
      figure(size(status.bytes_to_move), "to move"),
      figure(size(nodes.reduce((sum, node) => sum + node.bytes, 0)), "stored"),
      figure(number(status.wants), "ranges to fetch", status.wants > 0 && "warn"),
      figure(number(status.stand_ins), "seats held for absent nodes", status.stand_ins > 0 && "warn"),
      figure(number(status.holes), "holes (lost rows)", status.holes > 0 && "bad"),
      figure(number(status.doubts), "doubts (rows in question)", status.doubts > 0 && "bad")),
    progress.bytes_left > 0 && [bar(progress), html("p", {},
      `${size(progress.bytes_done)} fetched, about ${size(progress.bytes_left)} left, at ${size(progress.bytes_per_second)}/s`,
      progress.eta_seconds > 0 && `. Done in about ${duration(progress.eta_seconds)}.`,
      progress.three_copies_eta_seconds > 0 && ` Three copies in about ${duration(progress.three_copies_eta_seconds)}.`)],
    status.waiting.map((wait) => html("p", {},
      html("span", { class: "badge warn" }, wait.until ? `waiting until ${time(wait.until)}` : "waiting"), " for ", withCommands(wait.for))),
    status.reasons.length > 0 && html("ul", { class: "muted" }, status.reasons.map((reason) => html("li", {}, withCommands(reason)))),
    status.warnings.map((warning) => html("p", {}, html("span", { class: "badge warn" }, "warning"), " ", withCommands(warning))),
    describeUpgrade(status).map((line) => html("p", {}, html("span", { class: "badge warn" }, "upgrade"), " ", withCommands(line))),
    html("p", { class: "muted" }, particulars(status)));
}

const isDown = (node) => !node.up && !node.late;

function describeUpgrade({ upgrade, shards }) {
  if (upgrade.cluster_version >= upgrade.newest || shards === 0) return [];
  return upgrade.waiting_for.length > 0 ? upgrade.waiting_for : ["Every process runs the new release. Run `stemma upgrade finish`"];
}

// withCommands shows what a message has in backquotes as code.
const withCommands = (text) => text.split("`").map((piece, i) => (i % 2 ? html("code", {}, piece) : piece));

// particulars lists what seldom changes.
function particulars({ nodes, control, shards, shelves }) {
  const versions = [...Map.groupBy([...nodes, ...control.processes ?? []].filter((process) => process.up), (process) => process.version)];
  const expiry = nodes.map((node) => node.certificate_expiry).filter(Boolean).sort()[0];
  return [
    count(shards, "shard"),
    count(shelves, "shelf", "shelves"),
    ...versions.map(([version, on]) => `version ${version}${versions.length > 1 ? ` on ${count(on.length, "process", "processes")}` : ""}`),
    expiry && `certificate valid until ${time(expiry)}`,
  ].filter(Boolean).join(" · ");
}

const bar = ({ bytes_done, bytes_left }) =>
  html("progress", { value: bytes_done, max: bytes_done + bytes_left || 1, "aria-label": "Healing" });

function stateOf(node) {
  if (isDown(node)) return ["down", "bad"];
  if (node.disk_error) return ["disk error", "bad"];
  if (node.bucket_error) return ["no bucket", "bad"];
  if (node.health !== "ok") return [node.health, node.health === "slow" ? "warn" : "bad"];
  if (!node.proven) return ["unproven", "warn"];
  if (node.holes > 0) return ["holes", "bad"];
  if (node.wants > 0) return [node.progress.bytes_left > 0 ? "healing" : "behind", "warn"];
  return node.draining ? ["draining", "warn"] : ["up", "good"];
}

function drawNode(node, crowded) {
  const [state, tone] = stateOf(node);
  const href = linkTo("node", node.id);
  const holdings = `${count(node.shards, "shard")} · ${count(node.shelves, "shelf", "shelves")} · ${count(node.parts, "part")} · ${size(node.bytes)}`;
  const free = "dir_free_bytes" in node
    ? `${size(node.dir_free_bytes)} free in its directory, ${size(node.bucket_free_bytes)} in its bucket` : `${size(node.free_bytes)} free`;
  const trouble = node.disk_error || node.bucket_error || node.health_reason;
  if (crowded && tone === "good") return html("a", { href, class: "tile good", title: `${holdings} · ${node.version}` }, node.id);
  return html("a", { href, class: `node ${tone}`, title: node.version },
    html("div", {}, html("b", {}, node.id), html("span", { class: `badge ${tone}` }, state)),
    html("p", { class: "muted" }, node.up ? `${holdings} · ${free}` : node.error),
    Boolean(node.down_since) && html("p", {}, `since ${time(node.down_since)}`),
    node.up && Boolean(trouble) && html("p", {}, trouble),
    node.quarantined && html("p", {}, `${count(node.quarantined.length, "part")} in quarantine`),
    node.progress.bytes_left > 0 && bar(node.progress));
}

function showZones(nodes) {
  const naturally = (a, b) => a.localeCompare(b, "en", { numeric: true });
  const zones = Map.groupBy(nodes.toSorted((a, b) => naturally(a.id, b.id)), (node) => node.zone);
  show("zones", [...zones.keys()].sort(naturally).map((zone) =>
    html("div", { class: "panel" }, html("h2", {}, `Zone ${zone}`),
      zones.get(zone).map((node) => drawNode(node, nodes.length > maxCards)))));
}

function drawTrouble(trouble, headline, facts) {
  return html("article", { class: "panel bad" },
    html("h2", {}, html("span", { class: "id" }, trouble.id), ` ${headline}`),
    html("dl", {},
      Object.entries({ Tenants: trouble.tenants.join(", "), Cause: trouble.cause, ...facts })
        .map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
      html("dt", {}, "Next"),
      html("dd", {}, trouble.next.map((step) => html("p", {}, `${step.why}: `, html("code", {}, step.command))))));
}

function showHoles({ holes, doubts, accepted }) {
  show("holes",
    holes.slice(0, maxHoles).map((hole) => drawTrouble(hole, `No replica has ${count(hole.writes, "write")}`, {
      Times: `${time(hole.from)} to ${time(hole.to)}`,
      Answers: hole.answers.map((answer) => `${answer.node} ${answer.verdict}`).join(", "),
      Parts: hole.parts.length ? hole.parts.map((id) => [partLink(id), " "]) : "none",
    })),
    doubts.slice(0, maxHoles).map((doubt) => drawTrouble(doubt, `Saved writes may be unknown to ${count(doubt.shards.length, "shard")}`, {
      Times: doubt.halts ? "all, and writes are refused too" : `any up to ${time(doubt.to)}`,
      Nodes: doubt.nodes.join(", "),
    })),
    Math.max(holes.length, doubts.length) > maxHoles && html("p", {}, "There are more. Run ", html("code", {}, "stemma holes")),
    accepted.length > 0 && html("div", { class: "panel" }, html("h2", {}, "Accepted losses"),
      table(["Shard", "From", "To", "Reason"],
        accepted.map((loss) => [keys(loss.shard.first, loss.shard.last), time(loss.from), time(loss.to), loss.reason]))));
}

function drawParts({ node, parts }) {
  return [
    html("h2", {}, `${count(parts.length, "part")} on ${node}`, parts.length > maxParts && `, the newest ${maxParts} shown`),
    table(["Part", "Day", "State", "Keys", "Writes", "Series", "Rows", "Size"], parts.slice(-maxParts).map((part) => [
      partLink(part.id), part.day, part.state, keysOf(part.extent),
      number(writes(part.extent)), number(part.series), number(part.rows), size(part.bytes)])),
  ];
}

function drawLineage({ part, day, extent, replicas }) {
  const holds = (family) => {
    if (family.error) return `did not answer: ${family.error}`;
    return family.missing.length ? `lacks ${count(writes(family.missing), "write")} at keys ${keysOf(family.missing)}` : "holds all of it";
  };
  return [
    html("h2", {}, "Lineage of ", html("span", { class: "id" }, part)),
    html("p", { class: "muted" }, `${count(writes(extent), "write")} at keys ${keysOf(extent)} on ${day}. Green parts have its rows now.`),
    html("div", { class: "families" }, replicas.map((family) => html("div", {},
      html("h3", {}, `${family.node}${family.keeper ? " (keeper)" : ""} ${holds(family)}`),
      family.claims?.length > 0 && html("div", { class: "scroll" }, drawFamily(family, part))))),
  ];
}

// showSelected fills a section for the selected node or part, and drops a reply that a later click has overtaken.
async function showSelected(section, name, path, draw) {
  const chosen = selection().get(name);
  const content = chosen && await get(path + encodeURIComponent(chosen)).then(draw, (error) => html("p", {}, error.message));
  if (selection().get(name) === chosen) show(section, content || false);
}

const showSelection = () => Promise.all([
  showSelected("parts", "node", "parts?node=", drawParts),
  showSelected("lineage", "part", "lineage/", drawLineage),
]);

async function refresh() {
  try {
    const status = await get("status");
    showSummary(status);
    showZones(status.nodes);
    const troubled = status.holes + status.doubts + status.accepted_losses > 0;
    showHoles(troubled ? await get("holes") : { holes: [], doubts: [], accepted: [] });
    show("failure");
  } catch (error) {
    setVerdict("No answer", "bad");
    show("failure", `This node does not answer (${error.message}), so what is below is old. Any other node serves this page too.`);
  }
}

let traffic;

async function refreshTraffic() {
  try {
    showTraffic(traffic = await get("traffic"));
  } catch (error) {
    traffic = undefined;
    show("traffic", html("p", { class: "muted" }, `The traffic cannot be counted: ${error.message}`));
  }
}

async function poll(step, millis) {
  const began = performance.now();
  await step();
  // Animation frames stop in a hidden tab, and so does the polling.
  setTimeout(() => requestAnimationFrame(() => poll(step, millis)), Math.max(millis, restFactor * (performance.now() - began)));
}

document.getElementById("find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = linkTo("part", event.target.elements.part.value.toLowerCase());
});
addEventListener("hashchange", async ({ oldURL }) => {
  const same = (name) => new URLSearchParams(new URL(oldURL).hash.slice(1)).get(name) === selection().get(name);
  if (traffic) showTraffic(traffic);
  if (same("node") && same("part")) return;
  await showSelection();
  document.getElementById(same("part") ? "parts" : "lineage").scrollIntoView({ block: "nearest" });
});
poll(refresh, refreshMillis);
poll(refreshTraffic, trafficMillis);
showSelection();
