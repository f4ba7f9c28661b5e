// The pages that are tables. The server filters, sorts and pages them.

import { badge, card, count, counted, duration, html, link, none, quiet, table, visible } from "./elements.js";

export const pending = (answer) => html("p", { class: "empty" }, answer?.error ?? "Loading…");

const search = (parameters, hint) =>
  html("input", { type: "search", name: "match", value: parameters.match, placeholder: hint, "aria-label": hint });

const choice = (parameters, name, options) =>
  html("select", { name, "aria-label": name }, options.map(([value, text = value]) =>
    html("option", { value, selected: value === (parameters[name] ?? "") && "" }, text)));

function pager(path, parameters, { page, pages, total }) {
  const to = (text, number) =>
    number >= 1 && number <= pages && number !== page ? link(text, path, { ...parameters, page: number }) : quiet(text);
  return html("div", { class: "pager" }, html("span", { id: "total" }, `${count(total)} in all`),
    pages > 1 && [to("First", 1), to("Previous", page - 1), `Page ${page} of ${pages}`, to("Next", page + 1), to("Last", pages)]);
}

export const stateBadge = (process) =>
  process.state === "unowned" ? badge("unowned", "without a node")
    : process.state !== "exited" ? badge(process.state)
    : badge(process.exit_status ? "bad" : "exited", `exited (${process.exit_status})`);

export const noteOn = (process) =>
  process.stuck ? [badge("warn", process.stuck.for_s ? `stuck for ${duration(process.stuck.for_s)}` : "stuck"),
                   " ", visible(process.stuck.why)]
    : visible(process.waiting_for ? `waiting for ${process.waiting_for}` : process.reason ?? "");

export const checkpointOf = (process) =>
  process.checkpoint_age_s == null || process.state === "exited" ? none : `${duration(process.checkpoint_age_s)} ago`;

const processColumns = [
  ["Name", (process) => link(process.name, "process", { name: process.name })],
  ["State", stateBadge],
  ["Node", (process) => process.node ?? none],
  ["Resumes", (process) => count(process.resumes), "number"],
  ["Checkpoint", checkpointOf, "number"],
  ["Note", noteOn, "wide"]];

export const processes = {
  title: () => "Processes",
  sources: (parameters) => ({ list: ["processes", parameters] }),
  render: ({ site, list }, parameters) => card("list", "Processes",
    [search(parameters, "Name or pattern"),
     choice(parameters, "state", [["", "Any state"], ["stuck"], ["running"], ["resuming"],
                                  ["unowned", "without a node"], ["paused"], ["parked"], ["exited"]]),
     choice(parameters, "node", [["", "Any node"], ...site.nodes.map((node) => [node.name])]),
     choice(parameters, "sort", [["", "By name"], ["checkpoint", "Oldest checkpoint first"], ["resumes", "Most resumes first"]])],
    !list?.rows ? pending(list) : [
      html("p", { class: "notice warn", hidden: !list.shards_missing && "" },
        `No replica of ${counted(list.shards_missing, "shard")} answers, so any processes there are not listed.`),
      table(processColumns, list.rows, "No process matches."),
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

export function serverTable(rows, isBrief = false) {
  const kinds = { running: "running", down: "bad", waiting: "bad", unknown: "exited" };
  const restart = (server) => server.restarted_ago_s != null && quiet(` · ${duration(server.restarted_ago_s)} ago`);
  return table([
    ["Name", (server) => server.name],
    ["State", (server) => badge(kinds[server.state], server.state)],
    ["Incarnation", (server) => [server.incarnation || none, restart(server)]],
    ["Runs on", (server) => html("span", { title: lastMove(server) }, server.node ?? server.machine ?? none)],
    ["Whole copies", (server) => copiesOf(server, isBrief)],
    ["Calls/s", (server) => count(server.calls_per_s), "number"],
    ...(isBrief ? [] : [
      ["Batch p99", (server) => duration(server.batch_p99_s), "number"],
      ["Kind", (server) => server.kind],
      ["Address", (server) => server.address || none],
      ["Note", (server) => server.trouble || lastMove(server), "wide"]])], rows, "No server.");
}

export const servers = {
  title: () => "Servers",
  sources: (parameters) => ({ list: ["servers", parameters] }),
  render: ({ list }, parameters) => card("list", "Servers", search(parameters, "Name, kind or pattern"),
    !list?.rows ? pending(list) : [serverTable(list.rows), pager("servers", parameters, list)]),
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
