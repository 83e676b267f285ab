// The cluster's health, figures and plots.
import { fetchJSON, gatewayEvents, NO_RESPONSE } from "./api.js";
import { createElement, createRow, getElement, updateChildren } from "./dom.js";
import { createLink } from "./routes.js";
import { formatCount, formatLine, getText } from "./text.js";

const SAMPLE_INTERVAL_MILLISECONDS = 1000;
const STALE_MILLISECONDS = 3000; // without sequencers, a sample takes 2 s
const PLOT_MILLISECONDS = 60000;
const ROLES = ["gateway", "sequencer", "indexer", "resolver", "aggregator", "logserver"];

const formatMilliseconds = (seconds) => `${Number((seconds * 1000).toPrecision(3))} ms`;

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

const series = new Map();

// A null value leaves a gap.
function addPoint(id, time, value, format) {
  const points = [...(series.get(id) ?? []), { time, value }].filter((point) => time - point.time <= PLOT_MILLISECONDS);
  series.set(id, points);
  const values = points.map((point) => point.value);
  const plot = getElement(id);
  const { clientWidth: width, clientHeight: height } = plot;
  const maximum = Math.max(...values);
  const [top, bottom] = [20, height - 16];
  const path = values.map((point, index) => {
    if (point === null) return "";
    const x = width - ((time - points[index].time) * width) / PLOT_MILLISECONDS;
    return `${(values[index - 1] ?? null) === null ? "M" : "L"}${x},${bottom - ((bottom - top) * point) / (maximum || 1)}`;
  });
  plot.replaceChildren(
    ...[top, bottom].map((y) => createShape("line", { x2: width, y1: y, y2: y })),
    createShape("text", { y: top - 4 }, format(maximum)),
    createShape("text", { y: height - 3 }, "last minute"),
    createShape("path", { d: path.join("") }),
  );
  plot.parentElement.querySelector("b").textContent = value === null ? "–" : format(value);
}

// Returns the upper bound of the bucket that holds the 99th percentile between two samples.
function computeP99(role, current, previous) {
  let bounds = [], counts = [], total = 0;
  for (const [node, histogram] of Object.entries(current.histograms)) {
    const before = previous.histograms[node];
    if (histogram.role !== role || !before || histogram.total < before.total) continue;
    bounds = histogram.bounds;
    counts = histogram.counts.map((count, index) => (counts[index] ?? 0) + count - before.counts[index]);
    total += histogram.total - before.total;
  }
  return total === 0 ? null : bounds.at(counts.findIndex((count) => count >= 0.99 * total));
}

function createNode(node) {
  const title = [node.name, node.address, node.healthy ? "healthy" : "unhealthy", node.detail].filter(Boolean).join("\n");
  const label = node.name.replace(`${node.role}-`, "") +
    (node.draining ? " draining" : node.leader ? " leader" : node.spare ? " spare" : "");
  return createElement("span", { className: node.healthy ? "node" : "node unhealthy", title }, label);
}

function renderNodes(nodes) {
  updateChildren(getElement("nodes"), ...ROLES.flatMap((role) => {
    const shards = Map.groupBy(nodes.filter((node) => node.role === role), (node) => node.shard);
    const groups = [...shards.values()].map((members) => createElement("span", { className: "shard" }, ...members.map(createNode)));
    return groups.length ? [createElement("span", {}, role), createElement("div", {}, ...groups)] : [];
  }));
}

function renderDiskLeft(nodes) {
  const getHours = (node) => node.disk_full_seconds / 3600;
  const [first] = nodes.filter((node) => node.disk_full_seconds > 0).sort((a, b) => getHours(a) - getHours(b));
  getElement("disk-left").textContent = !first || getHours(first) > 1000 ? "over 1,000 h" : `${getHours(first).toFixed(1)} h`;
  getElement("disk-node").textContent = first ? `of disk left, on ${first.name}` : "of disk left";
}

function renderBusiestNode({ nodes, busiest_node }) {
  const load = nodes.find((node) => node.name === busiest_node)?.load;
  const wait = load?.local_wait ? `, ${load.local_wait.milliseconds} ms in ${load.local_wait.queue}` : "";
  getElement("busiest-node").textContent = busiest_node ?? "–";
  getElement("busiest-load").textContent =
    load ? `busiest node: ${load.process_cpu_percent}% CPU, machine ${load.machine_cpu_percent}%${wait}` : "busiest node";
}

function renderStatistics({ file_count, applied_count, conflict_count, contended_files, window_milliseconds }, paths) {
  getElement("conflict-window").textContent = `conflicts, last ${Math.round(window_milliseconds / 1000)} s`;
  getElement("file-count").textContent = formatCount(file_count);
  getElement("conflict-rate").textContent = `${((100 * conflict_count) / (applied_count + conflict_count || 1)).toFixed(1)}%`;
  const rows = (contended_files ?? []).slice(0, 6).map((file, index) => {
    const path = getText(paths[index], "path");
    return createRow(formatCount(file.conflict_count), createLink(formatLine(path), "history", { path, status: "conflict" }));
  });
  updateChildren(getElement("contended"), ...(rows.length ? rows : [createRow("none")]));
}

function renderState(problems) {
  Object.assign(getElement("state"), problems.length ? { className: "degraded", textContent: "needs attention" } : { className: "healthy", textContent: "healthy" });
  updateChildren(getElement("problems"), ...problems.map((problem) => createElement("li", {}, problem)));
}

let recentPositions = [];

// A sample's position was read at an unknown moment of its request, so slow samples are compared over a longer time.
function computeSaveRate({ time, duration, status: { position } }) {
  const earlier = recentPositions.findLast((sample) => duration + sample.duration < time - sample.time);
  recentPositions = [...recentPositions, { time, duration, position }].filter((sample) => time - sample.time <= PLOT_MILLISECONDS);
  if (!earlier?.position || position < earlier.position) return null;
  return (1000 * (position - earlier.position)) / (time + duration / 2 - earlier.time - earlier.duration / 2);
}

function renderSample(current, previous) {
  const { position, nodes, problems } = current.status;
  renderState(problems ?? []);
  getElement("position").textContent = formatCount(position);
  const oldestPosition = current.status.oldest_position ?? 1;
  getElement("oldest-position").textContent = oldestPosition > 1 ? `; the oldest is ${formatCount(oldestPosition)}` : "";
  renderNodes(nodes);
  renderDiskLeft(nodes);
  const { archive } = current.status;
  getElement("checkpoint-age").textContent = archive?.checkpoint_number ? `${formatCount(archive.checkpoint_age_seconds)} s` : "none";
  renderBusiestNode(current.status);
  if (current.statistics) renderStatistics(current.statistics, current.contended_paths);
  addPoint("rate-plot", current.time, computeSaveRate(current), formatCount);
  for (const role of ["logserver", "sequencer"]) {
    addPoint(`${role}-plot`, current.time, previous ? computeP99(role, current, previous) : null, formatMilliseconds);
  }
}

function markStale(problem) {
  renderState([problem]);
  document.body.classList.add("stale");
}

export async function pollSamples(previous) {
  const time = performance.now();
  const staleTimer = setTimeout(markStale, STALE_MILLISECONDS, NO_RESPONSE);
  let current;
  try {
    current = { ...(await fetchJSON("page/sample")), time, duration: performance.now() - time };
    gatewayEvents.dispatchEvent(new CustomEvent("sample", { detail: current }));
    renderSample(current, previous);
    document.body.classList.remove("stale");
  } catch (error) {
    markStale(error.message);
  }
  clearTimeout(staleTimer);
  setTimeout(pollSamples, time + SAMPLE_INTERVAL_MILLISECONDS - performance.now(), current);
}
