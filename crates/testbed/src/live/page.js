import { draw, forget, overlay, zoomBy, zoomTo } from "./map.js";

const RETRY_MS = 500;
const STALE_MS = 5000;
const LISTED = 24;
// The blocks that begin a part of the bar. A run on a fence has too many to show each.
const STAGES = {
  gossip: "gossip",
  silence: "silence",
  "roll-call": "roll call",
  entries: "entries",
  gather: "gather",
  launch: "spread",
  count: "votes",
  decision: "decision",
};
const COLOURS = {
  gathering: "#3d9be0",
  voted: "#004c78",
  "awaiting the deadline": "#7fb3a8",
  recovering: "#cc79a7",
  "no answer": "#9aa3ad",
  paused: "#e69f00",
  down: "#d55e00",
  committed: "#009e73",
  aborted: "#d55e00",
  silent: "#9aa3ad",
  "with no run yet": "#9aa3ad",
  "relay up": "#6b7480",
  "relay paused": "#ffcf66",
  "relay down": "#ff1f4b",
  "relay up but not heard": "#ffb3c1",
  retired: "none",
};
// The legend's words, where a state's name would mix up what the launcher knows with what a run heard.
const WORDS = {
  down: "with no power",
  "relay up": "relays running",
  "relay paused": "relays paused",
  "relay down": "relays with no power",
  "relay up but not heard": "relays running but not heard",
};
let fleet, state, svgs, drawn, chosen, watchdog, heardAt;

const byId = (id) => document.getElementById(id);
const number = (value) => value.toLocaleString("en");

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// What has not changed stays in place, or a click or a selection in it would be lost.
function update(parent, children) {
  const old = [...parent.children];
  const kept = children.map((child) => {
    const at = old.findIndex((it) => it.isEqualNode(child));
    return at < 0 ? child : old.splice(at, 1)[0];
  });
  for (const stale of old) stale.remove();
  kept.forEach((child, at) => parent.children[at] === child || parent.insertBefore(child, parent.children[at] ?? null));
}

function link(id) {
  return element("button", { className: "link", onclick: () => choose(id) }, fleet.names[id] ?? `${id}`);
}

// The rule of the commands' `find_station`, kept here since the page outlives its cluster.
function meant(text) {
  const marked = text.match(/^(?:#|id:)(\d+)$/)?.[1];
  const id = marked ?? text.match(/^\d+$/)?.[0];
  const name = marked ? undefined : text.replace(/^name:/, "");
  const among = (fold) => [...fleet.roles.keys()].filter((it) => it === Number(id) || (name && fold(fleet.names[it]?.normalize() ?? "") === fold(name)));
  // Beyond that rule, the case matters only between two names.
  const exact = among((it) => it);
  return exact.length ? exact : among((it) => it.toLowerCase());
}

function choose(id) {
  chosen = id;
  zoomTo(id);
  show();
}

function duringRun(id) {
  const { power, progress, recovering, has_voted, has_closed } = state.stations[id];
  if (fleet.roles[id] === "relay") return `relay ${power ?? "up"}`;
  if (!progress) return power ?? "no answer";
  if (recovering) return "recovering";
  if (has_voted) return "voted";
  return has_closed ? "awaiting the deadline" : "gathering";
}

function afterRun(id) {
  if (fleet.roles[id] === "relay") {
    return state.unheard?.running.includes(id) ? "relay up but not heard" : duringRun(id);
  }
  if (!state.runs.length) return "with no run yet";
  return { true: "committed", false: "aborted", null: "silent" }[state.committed[id]];
}

function showClock({ run, slot, ns, phases, air_seconds, ended, runs }) {
  let [slots, current] = [0, "over"];
  const stages = [];
  for (const { kind, blocks, block_slots, slot_ns } of phases) {
    if (STAGES[kind] && STAGES[kind] !== stages.at(-1)?.title) stages.push({ title: STAGES[kind], length: 0, ms: 0 });
    stages.at(-1).length += blocks * block_slots;
    stages.at(-1).ms += (blocks * block_slots * slot_ns) / 1e6;
  }
  const parts = stages.map(({ title, length, ms }) => {
    const part = element("div", { title });
    const done = (slot - slots) / length;
    slots += length;
    if (done >= 0 && done < 1) [current, part.className] = [part.title, "current"];
    // Silences are most of a run, and would leave the other phases no room.
    part.style.flexGrow = title === "silence" ? 4 : Math.sqrt(ms);
    part.style.setProperty("--done", `${100 * done}%`);
    part.append(part.title);
    return part;
  });
  byId("phases").replaceChildren(...parts);
  byId("title").textContent = `Quiet Mesh: run ${run}, ${ended ? (runs.length ? "the last" : "cut short") : current}`;
  byId("ended").textContent = `The cluster has ended. ${runs.length ? "This is its last whole run." : "It played no whole run."}`;
  byId("clock").textContent =
    `Slot ${number(slot)} of ${number(slots)}, at ${(ns / 1e9).toFixed(2)} s. A run has ${air_seconds.toFixed(2)} s of air ` +
    `on the ${fleet.schedule} schedule. A quorum is ${fleet.quorum} of the ${fleet.voters} ${fleet.has_fence ? "stations of the fence" : "rovers"}.`;
}

function showMesh({ stations, cuts, runs, areas, fence, unheard }) {
  const isNow = byId("view-now").checked;
  // The last run's outcomes belong where the rovers were then.
  const [svg, shapes] = isNow ? [svgs[0], areas[0]] : [svgs[1] ?? svgs[0], areas[1]];
  if (svg !== drawn) draw((drawn = svg));
  const labels = fleet.roles.map((role, id) => (role === "retired" ? role : isNow ? duringRun(id) : afterRun(id)));
  for (const { dataset, style } of document.querySelectorAll("circle.station")) {
    dataset.state = labels[dataset.station];
    style.fill = COLOURS[dataset.state];
  }
  const entry = (count, label, look) => (count ? [element("li", {}, element("i", look), `${count} ${label}`)] : []);
  const entries = Object.entries(COLOURS).flatMap(([label, colour]) =>
    entry(labels.filter((it) => it === label).length, WORDS[label] ?? label, { style: `background: ${colour}` }),
  );
  const coordinator = runs[0]?.result?.coordinator;
  const rings = {
    cut: [cuts.flat(), "behind a cut"],
    excluded: [(!isNow && runs[0]?.excluded) || [], "excluded from the result"],
    coordinator: [Number.isInteger(coordinator) ? [coordinator] : [], "coordinator"],
    weak: [fence?.weak.map((it) => it.station) ?? [], "whose loss would break the fence"],
    mend: [unheard?.not_running.slice(0, 1) ?? [], "to mend first"],
  };
  byId("legend").replaceChildren(
    ...entries,
    ...Object.entries(rings).flatMap(([className, [ids, label]]) => entry(ids.length, label, { className })),
    ...entry(shapes.aperture.length, "apertures open", { className: "aperture" }),
    ...entry(fence?.unserved.length, fence?.unserved.length === 1 ? "stretch unserved" : "stretches unserved", { className: "unserved" }),
  );
  const ringed = Object.fromEntries(Object.entries(rings).map(([kind, [ids]]) => [kind, ids]));
  overlay(shapes, { ...ringed, chosen: [chosen] });
  const facts = [fleet.names[chosen], labels[chosen], stations[chosen]?.progress?.entries && `knows ${stations[chosen].progress.entries} entries`];
  byId("chosen").textContent = labels[chosen] ? `Station ${chosen}: ${facts.filter(Boolean).join(", ")}.` : "";
}

function showFence({ fence, unheard, runs }) {
  byId("fence").hidden = !fleet.has_fence;
  const item = (...parts) => element("li", {}, ...parts);
  const none = runs.length ? `Run ${runs[0].run} brought no news of the fence.` : "No run has brought news of the fence yet.";
  if (!fence) return update(byId("upkeep"), [item(none)]);
  const { run, relays, down, cut_off, unserved, weak } = fence;
  const { not_running, running } = unheard;
  const missed = not_running.length + running.length;
  const hearer = runs[0].committed ? `Run ${run}` : `Run ${run} did not commit. The rover that knew most`;
  const causes = ` Of the ${missed} that were not heard, ${not_running.length} have no power or are paused now, and ${running.length} are running.`;
  const doubt = cut_off.length ? ", unless it is served behind a break." : ".";
  const stretch = ([from, to]) => (from === to ? ["near relay ", link(from)] : ["from relay ", link(from), " to ", link(to)]);
  const gain = ({ rejoins, serves_floor }) =>
    rejoins ? `: up to ${rejoins} relays lie behind it.` : serves_floor ? ": it serves floor again." : ".";
  const first = (id) => item("Mend relay ", link(id), " first", gain(down.find((it) => it.station === id) ?? {}));
  const others = not_running.slice(1, LISTED).flatMap((id) => [" ", link(id)]);
  update(byId("upkeep"), [
    item(`${hearer} heard of ${relays - missed} of ${relays} relays.${missed ? causes : ""}`),
    ...not_running.slice(0, 1).map(first),
    ...(others.length ? [item("Also not running:", ...others, not_running.length > LISTED ? " and more." : ".")] : []),
    ...unserved.map(({ near }) => item("Floor is not served ", ...stretch(near), doubt)),
    ...weak.map((it) => item("If relay ", link(it.station), ` fails too, it cuts off ${it.cuts_off}.`)),
  ]);
}

function showRuns({ runs }) {
  const brief = (value) => (value.length > LISTED ? `${value.length} in all` : value.join(value.some((it) => /\D/.test(it)) ? "; " : " ") || "none");
  const name = (id) => fleet.names[id] ?? `${id}`;
  const text = (value) => (Array.isArray(value) ? brief(value.map((it) => JSON.stringify(it))) : JSON.stringify(value));
  // A run cannot tell a relay that is down from one behind a break.
  const word = (key) => (key === "relays_down" ? "relays not heard" : key);
  const told = (key, it) => (key === "coordinator" && it !== null ? name(it) : key === "relays_down" ? brief(it.map(name)) : text(it));
  const result = (value) =>
    value?.constructor === Object ? Object.entries(value).map(([key, it]) => `${word(key)} ${told(key, it)}`).join(", ") : text(value);
  const outcome = (run) => {
    if (!run.committed) return run.aborted ? "aborted" : "no answer";
    return run.excluded.length === run.committed + run.aborted + run.silent ? "committed with no members" : result(run.result);
  };
  const row = (run) => [
    run.run,
    outcome(run),
    run.committed,
    run.aborted,
    run.silent,
    run.committed ? brief(run.excluded.map(name)) : "",
  ];
  const line = (run) => {
    const title = run.committed ? JSON.stringify({ result: run.result, excluded: run.excluded }, null, 1).replace(/\s+/g, " ") : "";
    return element("tr", { title }, ...row(run).map((cell) => element("td", {}, cell)));
  };
  update(byId("runs"), runs.map(line));
}

function showPosts({ heard, heard_block, stations }) {
  const canvas = byId("raster");
  [canvas.width, canvas.height] = [canvas.clientWidth, canvas.clientHeight];
  const pen = canvas.getContext("2d");
  const rowHeight = canvas.height / fleet.post_ids.length;
  pen.fillStyle = "#8a5fb0";
  for (const [slot, post] of heard_block ? heard.recent : []) {
    const x = ((slot - heard_block[0]) / heard_block[1]) * canvas.width;
    pen.fillRect(Math.floor(x), post * rowHeight, 2, Math.max(1, rowHeight - 1));
  }
  const counts = heard?.frames ?? [];
  byId("tally").textContent = `Frames ${heard ? `recorded in run ${heard.run}` : "recorded"}, by post`;
  const [least, most] = [Math.min(...counts), Math.max(...counts)];
  const bar = (frames, index) =>
    element("div", {
      style: `height: ${(100 * frames) / Math.max(1, most)}%`,
      title: `post ${fleet.post_ids[index]}: ${number(frames)} frames`,
    });
  byId("counts").replaceChildren(...counts.map(bar));
  const law = {
    cells: "What a post expects follows from the relays near it, which are public.",
    apertures: "The run's key moves a post's count far more than the stations near it do.",
    "one-speaker": `A post with any live station in range expects ${number(Math.round(heard?.slots / stations.length))}, however many it has.`,
    aloha: "On this schedule the count shows how many stations are near a post.",
  }[fleet.schedule];
  const none = heard ? "No run has been recorded yet." : "There are no counts while the channel is not running.";
  const told = counts.length ? `From ${number(least)} to ${number(most)}. ${law}` : none;
  byId("heard").textContent = fleet.post_ids.length ? told : "This scenario has no posts, so this shows nothing of what one would hear.";
}

function show() {
  if (!state || document.hidden) return;
  byId("view-now").disabled = state.ended;
  byId("view-last").checked ||= state.ended;
  for (const part of [showClock, showMesh, showFence, showRuns, showPosts]) part(state);
}

function showLost() {
  const since = heardAt ? `, so this is how it stood at ${heardAt.toLocaleTimeString("en-GB")}` : "";
  byId("lost").textContent = `The cluster does not answer${since}. Trying again.`;
  document.body.dataset.link = "lost";
}

// The stream stays open in a hidden tab, which so learns of the end. After the end it is asked for
// again, since another cluster may take the port.
function follow() {
  const events = new EventSource("events");
  events.addEventListener("map", ({ data }) => {
    ({ fleet, svgs } = JSON.parse(data));
    // Another cluster may have taken the port.
    if (document.body.dataset.link !== "live") {
      [chosen, drawn] = [];
      forget();
    }
    state = undefined;
  });
  events.addEventListener("state", ({ data }) => {
    [state, heardAt] = [JSON.parse(data), new Date()];
    document.body.dataset.link = state.ended ? "ended" : "live";
    // A launcher that is stopped leaves the stream open.
    clearTimeout(watchdog);
    if (!state.ended) watchdog = setTimeout(showLost, STALE_MS);
    show();
  });
  events.addEventListener("error", () => {
    events.close();
    if (!state?.ended) showLost();
    setTimeout(follow, RETRY_MS);
  });
}

document.addEventListener("visibilitychange", show);
for (const view of document.getElementsByName("view")) view.onchange = show;
for (const button of document.querySelectorAll("[data-zoom]")) button.onclick = () => zoomBy(Number(button.dataset.zoom));
byId("map").onclick = ({ target }) => target.matches(".station") && choose(Number(target.dataset.station));
byId("find").onchange = ({ target }) => {
  const text = target.value.trim();
  const [id, other] = meant(text.normalize());
  const problem = id === undefined ? "No station has this id or name." : `This could be station ${id} or station ${other}: write id:${id} or id:${other}.`;
  target.setCustomValidity(text && (id === undefined || other !== undefined) ? problem : "");
  if (target.reportValidity() && text) choose(id);
};
follow();
