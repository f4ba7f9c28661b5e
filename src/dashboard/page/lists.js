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
  process.state !== "exited" ? badge(process.state)
    : badge(process.exit_status ? "bad" : "exited", `exited (${process.exit_status})`);

export const noteOn = (process) =>
  process.stuck ? [badge("warn", "stuck"), " ", visible(process.stuck.why)]
    : visible(process.waiting_for ? `waiting for ${process.waiting_for}` : process.reason ?? "");

export const checkpointOf = (process) =>
  process.checkpoint_age_s == null || process.state === "exited" ? none : `${duration(process.checkpoint_age_s)} ago`;

const processColumns = [
  ["Name", (process) => link(process.name, "process", { name: process.name })],
  ["State", stateBadge],
  ["Node", (process) => process.node],
  ["Resumes", (process) => count(process.resumes), "number"],
  ["Checkpoint", checkpointOf, "number"],
  ["Note", noteOn, "wide"]];

export const processes = {
  title: () => "Processes",
  sources: (parameters) => ({ list: ["processes", parameters] }),
  render: ({ site, list }, parameters) => card("list", "Processes",
    [search(parameters, "Name contains"),
     choice(parameters, "state", [["", "Any state"], ["stuck"], ["running"], ["resuming"], ["paused"], ["parked"], ["exited"]]),
     choice(parameters, "node", [["", "Any node"], ...site.nodes.map((node) => [node.name])]),
     choice(parameters, "sort", [["", "By name"], ["checkpoint", "Oldest checkpoint first"], ["resumes", "Most resumes first"]])],
    !list?.rows ? pending(list) : [
      html("p", { class: "notice warn", hidden: !list.shards_missing && "" },
        `${count(list.shards_missing)} shards have no owner just now, so their processes are not listed.`),
      table(processColumns, list.rows, "No process matches."),
      pager("processes", parameters, list)]),
};

export function serverTable(rows, isBrief = false) {
  const kinds = { running: "running", down: "bad", waiting: "bad", unknown: "exited" };
  const restart = (server) => server.restarted_ago_s != null && quiet(` · ${duration(server.restarted_ago_s)} ago`);
  return table([
    ["Name", (server) => server.name],
    ["State", (server) => badge(kinds[server.state], server.state)],
    ["Incarnation", (server) => [server.incarnation || none, restart(server)]],
    ...(isBrief ? [] : [["Kind", (server) => server.kind], ["Machine", (server) => server.machine ?? none],
                        ["Address", (server) => server.address || none]]),
    ["Calls/s", (server) => count(server.calls_per_s), "number"],
    ["Batch p99", (server) => duration(server.batch_p99_s), "number"]], rows, "No server.");
}

export const servers = {
  title: () => "Servers",
  sources: (parameters) => ({ list: ["servers", parameters] }),
  render: ({ list }, parameters) => card("list", "Servers", search(parameters, "Name contains"),
    !list?.rows ? pending(list) : [serverTable(list.rows), pager("servers", parameters, list)]),
};

export function eventTable(answer, withSubject = true) {
  if (!answer?.events) return pending(answer);
  const when = (event) => new Date(event.time);
  const silence = answer.silent > 0 && html("p", {}, quiet(`The events of ${counted(answer.silent, "silent node")} are missing.`));
  return [table([
    ["Time", (event) => html("time", { title: when(event).toString() }, when(event).toLocaleTimeString("en-GB"))],
    ["Event", (event) => event.kind],
    ...(withSubject ? [["Subject", (event) => event.subject]] : []),
    ["Details", (event) => visible(event.text), "wide"]], answer.events.toReversed(), "No event."), silence];
}

export const events = {
  title: () => "Events",
  sources: ({ match }) => ({ list: ["events", { count: 200, subject: match && `*${match}*` }] }),
  render: ({ list }, parameters) => card("list", "The latest events", search(parameters, "Subject contains"), eventTable(list)),
};
