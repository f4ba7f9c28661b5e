// Queues and taken jobs: their pages, and the overview's card.

import { card, count, duration, html, link, quiet, sorter, table, visible } from "./elements.js";
import { pager, pending, search } from "./lists.js";

const queueColumns = [
  ["Queue", (queue) => visible(queue.queue), "wide", "name"],
  ["Server", (queue) => queue.server],
  ["Waiting", (queue) => count(queue.waiting), "number", "waiting"],
  ["Oldest waiting", (queue) => duration(queue.oldest_waiting_s), "number", ""],
  ["Taken", (queue) => (queue.taken ? link(count(queue.taken), "jobs", { match: queue.queue }) : "0"), "number", "taken"],
  ["Longest taken", (queue) => duration(queue.oldest_taken_s), "number", "job-age"],
  ["Set aside", (queue) => count(queue.set_aside), "number", "set-aside"]];

export const jobColumns = [
  ["Queue", (job) => visible(job.queue), "wide"],
  ["Server", (job) => job.server],
  ["Message", (job) => job.id, "number"],
  ["Deliveries", (job) => count(job.deliveries), "number"],
  ["Taken for", (job) => duration(job.taken_s), "number"]];

const taker = ["Taker", (job) => link(job.taker, "process", { name: job.taker })];

function gapsOf({ gaps }) {
  const more = gaps.length > 3 ? `; and ${count(gaps.length - 3)} more` : "";
  return html("p", { class: "notice warn", hidden: gaps.length === 0 && "" },
    `Not all is shown. ${gaps.slice(0, 3).join("; ")}${more}.`);
}

const listView = (path, title, hint, columns, ifEmpty) => ({
  title: () => title,
  sources: (parameters) => ({ list: [path, parameters] }),
  render: ({ list }, parameters) => card("list", title, search(parameters, hint),
    !list?.rows ? pending(list)
      : [gapsOf(list), table(columns, list.rows, ifEmpty, sorter(path, parameters)), pager(path, parameters, list)]),
});

export const queues = listView("queues", "Queues", "Queue, server or pattern", queueColumns, "No queue matches.");

export const jobs = listView("jobs", "Taken jobs", "Taker, queue or server", [taker, ...jobColumns], "No taken job matches.");

export function backlogCard({ jobs: { waiting, taken, oldest_waiting: first, oldest_taken: longest } }) {
  const figure = (number, state, oldest, path) =>
    html("div", { class: "figure" }, html("b", {}, count(number)), link(state, path),
      number === null && quiet("unknown until every queue server answers"),
      oldest && quiet(`for up to ${duration(oldest.age_s)}, in ${visible(oldest.queue)} at ${oldest.server}`));
  return card("backlog", "Jobs", null,
    html("div", { class: "backlog" }, figure(waiting, "waiting", first, "queues"), figure(taken, "taken", longest, "jobs")));
}
