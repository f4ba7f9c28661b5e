// The front page, and the site's health, which every page shows.

import { stack, steps, timeline } from "./charts.js";
import { badge, card, count, counted, duration, html, link, none, quiet, route, size } from "./elements.js";
import { eventTable, serverTable } from "./lists.js";
import { backlogCard } from "./work.js";

const states = ["running", "resuming", "paused", "parked", "exited"];
const shown = ["running", "resuming", "unowned", "paused", "parked", "exited"];
const words = { unowned: "without a node" };

/** A shard without an owner is counted as it last was, but nothing in it runs. */
function tally(shards) {
  const counts = Object.fromEntries([...shown, "stuck", "all"].map((state) => [state, 0]));
  for (const shard of shards) {
    shard.by_state.forEach((number, index) => {
      counts[!shard.owned && index < 2 ? "unowned" : states[index]] += number;
      counts.all += number;
    });
    if (shard.owned) counts.stuck += shard.stuck;
  }
  return counts;
}

const parts = (counts) => shown.map((state) => [state, counts[state]]);

const key = (kind, ...text) => html("span", { class: "key" }, html("i", { class: kind }), text);

const isStopped = (site) => site.nodes.every((node) => node.stopped);

/** What is wrong, the worst first, as [class, headline, detail]. */
export const problems = (site) =>
  isStopped(site) ? [["exited", "Stopped", "The site has been stopped. `perdure up` starts it."]]
  : site.problems.map(({ urgent, headline, details, advice }) =>
    [urgent ? "bad" : "warn", headline, `${headline}. ${advice} (${details.join("; ")})`]);

function processCard(site) {
  const counts = tally(site.shards);
  const isPartial = site.shards.some((shard) => !shard.node);
  const entry = (state) =>
    html("a",
      { "data-state": state, class: counts[state] ? "tally" : "tally zero",
        href: route("processes", { state }) },
      key(state, words[state] ?? state), html("b", {}, count(counts[state])));
  return card("processes", "Processes",
    counts.stuck > 0 && link(badge("warn", `${count(counts.stuck)} stuck`), "processes", { state: "stuck" }),
    html("div", { class: "figure" }, html("b", {}, count(counts.all)), isPartial && quiet("that are known of")),
    stack("bar", "Processes by state", parts(counts)),
    html("div", { class: "tallies" }, shown.map(entry)));
}

function chartCards({ history }) {
  const now = history.at(-1);
  const figure = (...content) => html("div", { class: "figure" }, content);
  return [
    card("calls", "Calls", null, figure(html("b", {}, count(now.calls_per_s)), quiet("a second")),
      timeline("Calls a second", history, [["calls_per_s", "first"]], count, 10)),
    card("latency", "Call latency", [key("first", "median"), key("second", "p99")],
      figure(html("b", {}, duration(now.p50_s)), quiet(`p99 ${duration(now.p99_s)}`)),
      timeline("Call latency", history, [["p99_s", "second"], ["p50_s", "first"]], duration, 0.01, 0.0001)),
    card("checkpoints", "Checkpoint age", null,
      figure(html("b", {}, duration(now.checkpoint_age_s)), quiet("oldest, idle ones aside")),
      timeline("Checkpoint age", history, [["checkpoint_age_s", "first"]], duration, 10))];
}

const listed = (names, noun) => (names.length > 4 ? counted(names.length, noun) : names.join(", "));

function wholeRacks(site, names) {
  const racks = [...group(site.nodes, (node) => node.rack)]
    .filter(([, nodes]) => nodes.every((node) => names.includes(node.name))).map(([rack]) => rack);
  return racks.length > 0 ? ` (all of ${listed(racks, "rack")})` : "";
}

function recoveryCard(site) {
  const { recovery, problems } = site;
  if (!recovery || isStopped(site)) return html("div", { hidden: "" });
  const { back, resuming, waiting } = recovery.course.at(-1);
  const told = (verb, nodes) => nodes.length > 0 && `${verb} ${listed(nodes, "node")}${wholeRacks(site, nodes)}. `;
  const isPlanned = recovery.lost.length === 0 && recovery.stopped.length > 0;
  const all = counted(back + resuming + waiting, "process", "processes");
  return card("recovery", isPlanned ? "Planned stop" : recovery.over ? "Last recovery" : "Recovery",
    [key("running", `${count(back)} back`), key("resuming", `${count(resuming)} resuming`),
     key("unowned", `${count(waiting)} without a node`)],
    html("div", { class: "recovery" },
      html("div", {},
        html("div", { class: "figure" }, html("b", {}, recovery.began_unseen && "at least ", duration(recovery.took_s)),
          recovery.over ? badge("good", "recovered")
            : badge("bad", problems.some(({ problem }) => ["no-quorum", "site-down"].includes(problem)) ? "no quorum" : "under way")),
        html("p", {}, told("Lost", recovery.lost), told("Stopped", recovery.stopped), recovery.over
          ? `${all} in ${counted(recovery.shards, "shard")} came back.`
          : `${count(back)} of ${all} are back, and ${recovery.shards_unowned} of ` +
            `${counted(recovery.shards, "shard")} have no owner.`),
        recovery.began_unseen ? html("p", {}, quiet("It began before this dashboard did."))
          : recovery.over && html("p", {}, quiet(`It began ${duration(recovery.began_ago_s)} ago.`))),
      steps("The recovery's course", recovery.course, recovery.took_s,
        [["back", "running"], ["resuming", "resuming"], ["waiting", "unowned"]], count, duration)));
}

function shardBar(shard) {
  const counts = tally([shard]);
  const contents = shown.filter((state) => counts[state]).map((state) => `${counts[state]} ${words[state] ?? state}`);
  return stack(shard.owned ? "shard" : "shard lost", `Shard ${shard.number}: ${contents.join(", ") || "empty"}`,
    parts(counts), true);
}

function nodeTile(node, shards, hasLooked) {
  const isOff = hasLooked && !node.up;
  const isDown = isOff && !node.drained && !node.retired && !node.stopped;
  const details = [node.machine, node.trouble,
                   node.cores != null && `${node.cores.toFixed(2)} cores for the node itself`,
                   node.disk_free_bytes != null && `${size(node.disk_free_bytes)} of disk free`];
  return html("a", { class: isDown ? "node down" : "node", "data-node": node.name,
                     href: route("processes", { node: node.name }), title: details.filter(Boolean).join("\n") },
    html("div", { class: "node-head" }, html("b", {}, node.name),
      node.retired ? badge("exited", "retired") : node.drained && badge("paused", "drained"),
      isDown ? badge("bad", "down") : isOff ? badge("exited", "off") : node.trouble ? badge("bad", "disk fails")
        : quiet(`${count(tally(shards).all)} proc · ${node.calls_per_s == null ? none : count(node.calls_per_s)}/s`)),
    html("div", { class: "shards" }, shards.map(shardBar)));
}

function group(items, keyOf) {
  const groups = new Map();
  for (const item of items) (groups.get(keyOf(item)) ?? groups.set(keyOf(item), []).get(keyOf(item))).push(item);
  return groups;
}

function rackCard(site) {
  const shards = group(site.shards.map((shard, number) => ({ ...shard, number })), (shard) => shard.node);
  const racks = [...group(site.nodes, (node) => node.rack)];
  const owned = site.shards.filter((shard) => shard.owned).length;
  return card("racks", "Racks and nodes",
    quiet(`${count(owned)} of ${counted(site.shards.length, "shard")} owned. Each bar is a shard, coloured by its processes.`),
    html("div", { class: "racks" }, racks.map(([rack, nodes]) =>
      html("div", { class: "rack" }, html("h3", {}, rack),
        nodes.map((node) => nodeTile(node, shards.get(node.name) ?? [], site.has_looked))))),
    html("div", { class: "control" }, site.control.map((part) =>
      key(part.up ? "running" : "unowned", part.name, part.elected && " (elected)", !part.up && " (down)"))));
}

export const overview = {
  title: () => "Overview",
  sources: () => ({ events: ["events", { count: 6, notable: 1 }] }),
  render: ({ site, events }) => [
    html("div", { class: "row four" }, processCard(site), chartCards(site)),
    recoveryCard(site),
    backlogCard(site),
    rackCard(site),
    html("div", { class: "row two" },
      card("servers", "Busiest servers", link(`${count(site.servers.up)} of ${count(site.servers.total)} running`, "servers"),
        serverTable(site.servers.rows)),
      card("events", "Events", link("More", "events"), eventTable(events)))],
};
