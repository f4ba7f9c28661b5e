// Routes, polling and the header. A view has a title, names its sources, and renders their answers.

import { badge, html, route, update } from "./elements.js";
import { events, processes, servers } from "./lists.js";
import { overview, problems } from "./overview.js";
import { process } from "./process.js";
import { jobs, queues } from "./work.js";

const views = new Map(Object.entries({ "": overview, processes, process, queues, jobs, servers, events }));
const main = document.querySelector("main");
const patienceMs = 6000;

let site = null;
let failure = null;
let current = null;

async function get(path, parameters, signal) {
  try {
    const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null));
    const response = await fetch(`api/${path}?${query}`, {
      headers: { Authorization: `Bearer ${localStorage.getItem("token")}` },
      signal: AbortSignal.any([signal, AbortSignal.timeout(patienceMs)]) });
    return { ...await response.json(), isRefused: response.status === 401 };
  } catch (error) {
    return { error: error.name === "TimeoutError" ? "No answer came in time." : "`perdure dashboard` does not answer." };
  }
}

/** Repeats `step` until the signal, one at a time. A hidden tab asks nothing. */
async function poll(signal, pauseMs, step) {
  while (!signal.aborted) {
    if (!document.hidden) await step();
    await new Promise((resolve) => setTimeout(resolve, document.hidden ? 250 : pauseMs()));
  }
}

function render() {
  const found = site && !failure ? problems(site) : [];
  const state = failure ? [["bad", "Not connected"]]
    : found.length ? found : site?.has_looked ? [["good", "Healthy"]] : [["exited", "Looking"]];
  document.title = `${state[0][1]} · ${current.view.title(current.parameters)} · Perdure`;
  update(document.getElementById("health"),
    [site && html("span", { class: "quiet", title: site.site }, site.site.split("/").pop()), ...state.slice(0, 3).map(([kind, text]) => badge(kind, text))]);
  const notices = failure ? [["bad", null, failure + (site ? " What follows is out of date." : "")]] : found;
  update(document.getElementById("notices"),
    notices.map(([kind, , detail]) => detail && html("p", { class: `notice ${kind}` }, detail)));
  main.classList.toggle("stale", failure !== null);
  if (!site) return main.replaceChildren();

  const output = main.querySelector(".output");
  const follows = !output || output.scrollHeight - output.scrollTop - output.clientHeight < 4;
  update(main, current.view.render({ site, ...current.answers }, current.parameters));
  if (follows) main.querySelector(".output")?.scrollTo(0, 1e9);
}

/** A change of filter keeps the page, so that typing is not disturbed. */
function navigate(keepsPage = false) {
  const token = location.hash.match(/^#token=(\w+)$/);
  if (token) {
    localStorage.setItem("token", token[1]);
    history.replaceState(null, "", "#/");
  }
  const [path, query] = location.hash.slice(2).split("?");
  current?.stop.abort();
  const { view, parameters, answers, stop } = current = {
    path, view: views.get(path) ?? overview, parameters: Object.fromEntries(new URLSearchParams(query)),
    answers: keepsPage ? current.answers : {}, stop: new AbortController() };
  if (!keepsPage) main.replaceChildren();
  for (const tab of document.querySelectorAll("nav a")) {
    tab.ariaCurrent = tab.hash === route(path === "process" ? "processes" : path ?? "") ? "page" : null;
  }
  for (const name of Object.keys(view.sources(parameters, answers))) {
    const [source] = view.sources(parameters, answers)[name];
    const isLoading = () => !answers[name] || answers[name].loading;
    poll(stop.signal, () => (source === "events" ? 2500 : isLoading() ? 200 : 1000), async () => {
      const answer = await get(...view.sources(parameters, answers)[name], stop.signal);
      if (stop.signal.aborted) return;
      if (!answer.unchanged) answers[name] = answer;
      render();
    });
  }
  render();
}

main.addEventListener("input", ({ target }) => {
  history.replaceState(null, "", route(current.path, { ...current.parameters, page: "", [target.name]: target.value }));
  navigate(true);
});
addEventListener("hashchange", () => navigate());
navigate();

const forever = new AbortController().signal;
poll(forever, () => (site?.recovery?.over === false || site?.has_looked === false ? 200 : 500), async () => {
  const answer = await get("site", {}, forever);
  failure = answer.error ?? null;
  if (!failure) site = answer;
  if (answer.isRefused) site = null;
  render();
});
