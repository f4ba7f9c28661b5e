// The page of one process.

import { badge, card, count, cpu, duration, html, link, none, quiet, size, table, visible } from "./elements.js";
import { checkpointOf, eventTable, noteOn, pending, stateBadge } from "./lists.js";
import { jobColumns } from "./work.js";

/** As a shell would need it. */
const quoted = (word) => (/^[\w@%+=:,./-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

function facts(process) {
  const rows = [
    ["Command", html("code", { class: "command" }, visible(process.arguments.map(quoted).join(" ")) || none)],
    ["Place", [link(process.node, "processes", { node: process.node }), `, shard ${process.shard}`,
               process.pid && `, pid ${process.pid}`]],
    ["CPU", cpu(process.cores)],
    ["Memory", size(process.memory_bytes)],
    ["Restarts", count(process.restarts)],
    ["Resumes", count(process.resumes)],
    ["Checkpoints", count(process.checkpoints)],
    ["Last checkpoint", [checkpointOf(process),
                         checkpointOf(process) !== none && `, with a pause of ${duration(process.checkpoint_pause_us / 1e6)}`]],
    ...process.reports.map((report) => ["Report", visible(report)]),
    ...process.gaps.map((gap) => ["Not shown", gap])];
  return html("dl", {}, rows.map(([term, detail]) => [html("dt", {}, term), html("dd", {}, detail)]));
}

const lists = {
  calls: ["Calls in flight", [
    ["To", (call) => call.target], ["Operation", (call) => call.operation], ["Stage", (call) => call.stage],
    ["Age", (call) => [duration(call.age_s), call.timed_out && " (timed out)"], "number"]]],
  threads: ["Threads", [
    ["Process", (thread) => thread.process], ["Thread", (thread) => thread.thread],
    ["Name", (thread) => visible(thread.name)], ["Waits in", (thread) => thread.waits_in ?? quiet("can run"), "wide"]]],
  servers: ["Servers", [
    ["Server", (server) => server.server], ["Incarnation", (server) => server.incarnation ?? none],
    ["Connection", (server) => server.trouble ?? server.address, "wide"]]],
  handles: ["Handles", [
    ["Handle", (handle) => handle.handle], ["Server", (handle) => handle.server],
    ["Writes", (handle) => count(handle.writes), "number"],
    ["Path", (handle) => [visible(handle.path ?? none), handle.stale && [" ", badge("bad", "stale")]], "wide"]]],
  journals: ["Journals", [
    ["Journal", (journal) => visible(journal.journal), "wide"],
    ["Size", (journal) => size(journal.end - journal.start), "number"]]],
};

function outputCard(output, name) {
  return card("output", "Output", output?.cut && quiet("Only the end. ", html("code", {}, `perdure logs ${name}`), " has more."),
    !output?.pieces ? pending(output)
      : output.pieces.length === 0 ? html("p", { class: "empty" }, "It has printed nothing.")
        : html("pre", { class: "output", tabindex: 0 }, output.pieces.map((piece) =>
          html("span", { class: piece.is_error && "error" }, visible(piece.text)))));
}

export const process = {
  title: ({ name }) => name,
  sources: ({ name }, { output }) => ({
    process: ["process", { name }],
    output: ["output", { name, version: output?.version }],
    jobs: ["jobs", { taker: name }],
    events: ["events", { process: name, count: 20 }] }),
  render: ({ process, output, jobs, events }, { name = "" }) => [
    html("div", { class: "title" }, html("h1", {}, name), process?.state && [stateBadge(process), html("span", {}, noteOn(process))]),
    html("div", { class: "row two" },
      html("div", { class: "column" },
        card("facts", "Process", null, process?.state ? facts(process) : pending(process)),
        jobs?.rows?.length > 0 && card("jobs", "Taken jobs", null, table(jobColumns, jobs.rows)),
        Object.entries(lists).map(([key, [title, columns]]) =>
          process?.[key]?.length > 0 && card(key, title, null, table(columns, process[key])))),
      html("div", { class: "column" }, outputCard(output, name), card("history", "Events", null, eventTable(events, false))))],
};
