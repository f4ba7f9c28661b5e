// The pages that are tables. The server filters, sorts and pages them.

import { badge, card, count, counted, cpu, duration, html, link, none, quiet, size, sorter, table, visible } from "./elements.js";

export const pending = (answer) => html("p", { class: "empty" }, answer?.error ?? "Loading…");

export const search = (parameters, hint) =>
  html("input", { type: "search", name: "match", value: parameters.match, placeholder: hint, "aria-label": hint });

const choice = (parameters, name, options) =>
  html("select", { name, "aria-label": name }, options.map(([value, text = value]) =>
    html("option", { value, selected: value === (parameters[name] ?? "") && "" }, text)));

export function pager(path, parameters, { page, pages, total }) {
  const to = (text, number) =>
    number >= 1 && number <= pages && number !== page ? link(text, path, { ...parameters, page: number }) : quiet(text);
  return html("div", { class: "pager" }, html("span", { id: "total" }, `${count(total)} in all`),
    pages > 1 && [to("First", 1), to("Previous", page - 1), `Page ${page} of ${pages}`, to("Next", page + 1), to("Last", pages)]);
}

export const stateBadge = (process) =>
  process.state === "unowned" ? badge("unowned", "without a node")
    : process.state !== "exited" ? badge(process.state)
    : badge(process.exit_status ? "bad" : "exited", `exited (${process.exit_status})`);

const stuckBadge = ({ cause, for_s: seconds }) =>
  cause === "crash_loop" ? badge("bad", "crash loop") : badge("warn", seconds ? `stuck for ${duration(seconds)}` : "stuck");

export const noteOn = (process) =>
  process.stuck ? [stuckBadge(process.stuck), " ", visible(process.stuck.why)]
    : visible(process.waiting_for ? `waiting for ${process.waiting_for}` : process.reason ?? "");

export const checkpointOf = (process) =>
  process.checkpoint_age_s == null || process.state === "exited" ? none : `${duration(process.checkpoint_age_s)} ago`;

const processColumns = [
  ["Name", (process) => link(process.name, "process", { name: process.name }), null, ""],
  ["State", stateBadge],
  ["Node", (process) => process.node ?? none],
  ["CPU", (process) => cpu(process.cores), "number", "cpu"],
  ["Memory", (process) => size(process.memory_bytes), "number", "memory"],
  ["Job age", (process) => duration(process.job?.taken_s), "number", "job-age"],
  ["Restarts", (process) => count(process.restarts), "number", "restarts"],
  ["Resumes", (process) => count(process.resumes), "number", "resumes"],
  ["Checkpoint", checkpointOf, "number", "checkpoint"],
  ["Note", noteOn, "wide"]];

export const processes = {
  title: () => "Processes",
  sources: (parameters) => ({ list: ["processes", parameters] }),
  render: ({ site, list }, parameters) => card("list", "Processes",
    [search(parameters, "Name or pattern"),
     choice(parameters, "state", [["", "Any state"], ["stuck"], ["running"], ["resuming"],
                                  ["unowned", "without a node"], ["paused"], ["parked"], ["exited"]]),
     choice(parameters, "node", [["", "Any node"], ...site.nodes.map((node) => [node.name])])],
    !list?.rows ? pending(list) : [
      html("p", { class: "notice warn", hidden: !list.shards_missing && "" },
        `No replica of ${counted(list.shards_missing, "shard")} answers, so any processes there are not listed.`),
      table(processColumns, list.rows, "No process matches.", sorter("processes", parameters)),
      pager("processes", parameters, list)]),
};

function copiesOf({ copies }, isBrief) {
  if (!copies) return none;
  const tones = { whole: "good", seeding: "warn", opening: "warn", failed: "bad", away: "bad" };
  const words = ({ node, state, trouble }) => `${node} ${state}${trouble && `: ${trouble}`}`;
  const lacking = copies.filter(({ state }) => state !== "whole");
  return [html("span", { class: "key copies" },
            copies.map((copy) => html("i", { class: tones[copy.state], title: words(copy) })),
            ` ${copies.length - lacking.length} of ${copies.length}`),
          !isBrief && lacking.map(({ node, state }) => quiet(` · ${node} ${state}`))];
}

const lastMove = ({ moves }) =>
  moves && `${moves.is_failover ? "failed over" : "moved"} from ${moves.from} ${duration(moves.ago_s)} ago` +
           (moves.count > 1 ? `; ${count(moves.count)} moves seen` : "");

/** Without `sortable`, it is the overview's brief one. */
export function serverTable(rows, sortable) {
  const isBrief = !sortable;
  const kinds = { running: "running", down: "bad", waiting: "bad", unknown: "exited" };
  const restart = (server) => server.restarted_ago_s != null && quiet(` · ${duration(server.restarted_ago_s)} ago`);
  return table([
    ["Name", (server) => server.name, null, ""],
    ["State", (server) => badge(kinds[server.state], server.state)],
    ["Incarnation", (server) => [server.incarnation || none, restart(server)]],
    ["Runs on", (server) => html("span", { title: lastMove(server) }, server.node ?? server.machine ?? none)],
    ["Whole copies", (server) => copiesOf(server, isBrief)],
    ["Calls/s", (server) => count(server.calls_per_s), "number", "calls"],
    ...(isBrief ? [] : [
      ["Batch p99", (server) => duration(server.batch_p99_s), "number", "batch"],
      ["Kind", (server) => server.kind],
      ["Address", (server) => server.address || none],
      ["Note", (server) => server.trouble || lastMove(server), "wide"]])], rows, "No server.", sortable);
}

export const servers = {
  title: () => "Servers",
  sources: (parameters) => ({ list: ["servers", parameters] }),
  render: ({ list }, parameters) => card("list", "Servers", search(parameters, "Name, kind or pattern"),
    !list?.rows ? pending(list) : [serverTable(list.rows, sorter("servers", parameters)), pager("servers", parameters, list)]),
};

const clock = new Intl.DateTimeFormat("en-GB",
  { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" });

export function eventTable(answer, withSubject = true) {
  if (!answer?.events) return pending(answer);
  const when = (event) => new Date(event.time);
  const silence = answer.silent > 0 && html("p", {}, quiet(`The events of ${counted(answer.silent, "silent node")} are missing.`));
  return [table([
    ["Time", (event) => html("time", { title: when(event).toString() }, clock.format(when(event)))],
    ["Event", (event) => event.kind],
    ...(withSubject ? [["Subject", (event) => event.subject]] : []),
    ["Details", (event) => visible(event.text), "wide"]], answer.events.toReversed(), "No event."), silence];
}

export const events = {
  title: () => "Events",
  sources: ({ match }) => ({ list: ["events", { count: 200, match }] }),
  render: ({ list }, parameters) => card("list", "The latest events", search(parameters, "Subject or pattern"), eventTable(list)),
};
