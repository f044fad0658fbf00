// Keeps the page up to date, moves its map, and sends its orders. The gateway draws all that it shows.
const REFRESH_MS = 3000;
const LOST_MS = 10_000;
// So long, a Clear that has moved takes no click, and the form waits to hear whether the station refuses its order.
const SETTLE_MS = 1500;
const VERDICT_MS = 3000;
const CLOSEST_M = 60;
const byId = (id) => document.getElementById(id);
// A page whose address has a password in it may fetch no address that has.
const here = (path) => new URL(path, location.origin + location.pathname);
const post = (body) => fetch(here("orders"), { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body), signal: AbortSignal.timeout(LOST_MS) });
const map = byId("map");
const clears = () => [...document.querySelectorAll("[data-clear]")];
let heardAt = Date.now();
let settledAt = 0;
let view, chosen, draft, isLockedOut;

// Changes only what differs, so that a selection, the focus and the scrolling stay. A control never changes its meaning.
function update(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  const meaning = (it) => [it.nodeName, ...["data-clear", "data-station", "href", "value"].map((name) => it.getAttribute?.(name))].join();
  if (meaning(old) !== meaning(fresh)) return old.replaceWith(fresh);
  if (!old.attributes) return void (old.data = fresh.data);
  for (const { name } of [...old.attributes]) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  const [olds, news] = [[...old.childNodes], [...fresh.childNodes]];
  news.forEach((it, at) => (at < olds.length ? update(olds[at], it) : old.append(it)));
  olds.slice(news.length).forEach((it) => it.remove());
}

function settle() {
  for (const button of clears()) button.disabled = performance.now() < settledAt;
}

async function refresh() {
  const answer = await fetch(here(""), { signal: AbortSignal.timeout(LOST_MS) });
  isLockedOut = answer.status === 401;
  if (!answer.ok) return;
  const page = new DOMParser().parseFromString(await answer.text(), "text/html");
  const before = clears().map((it) => it.dataset.clear);
  for (const fresh of page.querySelectorAll("[data-live]")) {
    const old = byId(fresh.id);
    const value = old?.value;
    if (old) update(old, fresh);
    if (value && old.value !== value) old.value = value;
  }
  // A click that was aimed at one message must not clear another that has slid into its place.
  if (clears().some((it, at) => at < before.length && it.dataset.clear !== before[at])) {
    settledAt = performance.now() + SETTLE_MS;
    setTimeout(settle, SETTLE_MS + 10);
  }
  settle();
  for (const id of ["chart", "order"].filter(byId)) byId(id).hidden = page.getElementById(id)?.hidden ?? true;
  [document.title, heardAt] = [page.title, Date.now()];
  look();
}

// A phone that wakes has an old page at once, so this does not wait for a fetch to fail.
function watch() {
  const silentMs = Date.now() - heardAt;
  const span = silentMs < 120_000 ? `${Math.round(silentMs / 1000)} s` : `${Math.round(silentMs / 60_000)} min`;
  const trouble = isLockedOut ? "The gateway's secret has changed: load this page again, and give the new one" : `The gateway has not answered for ${span}`;
  byId("lost").textContent = `${trouble}. All that follows, with its ages, is as it stood at ${byId("drawn").textContent}.`;
  byId("lost").hidden = !document.body.classList.toggle("lost", isLockedOut || Math.abs(silentMs) > LOST_MS);
}

async function follow() {
  if (!document.hidden) await refresh().catch(() => {});
  watch();
  setTimeout(follow, REFRESH_MS);
}

const markOf = (id) => map.querySelector(`.mark[data-station="${Number(id)}"]`);
const placeOf = (mark) => mark.transform.baseVal[0].matrix;

// `view` is the middle of the map and the metres to a pixel, or none while all of it is shown.
function whole() {
  const [left, top, width, height] = byId("marks").dataset.frame.split(" ").map(Number);
  return { x: left + width / 2, y: top + height / 2, px: Math.max(width / map.clientWidth, height / map.clientHeight) };
}

function look() {
  // A map that is hidden or squeezed flat has no scale.
  if (!map.clientWidth || !map.clientHeight) return;
  const { x, y, px } = view ?? whole();
  const [across, down] = [map.clientWidth, map.clientHeight];
  const [width, height] = [across * px, down * px];
  const [left, top] = [x - width / 2, y - height / 2];
  map.setAttribute("viewBox", `${left} ${top} ${width} ${height}`);
  map.style.setProperty("--px", px);
  map.classList.toggle("zoomed", Boolean(view));
  byId("scale").textContent = `North is up, and the map is ${width < 2000 ? `${Math.round(width)} m` : `${(width / 1000).toFixed(1)} km`} wide.`;
  // Names go where there is room, first to the marks that are on top. Sound relays have theirs only from close by.
  const [taken, own] = [[], chosen === undefined ? null : markOf(chosen)];
  for (const mark of new Set([own ?? [], [...map.querySelectorAll(".mark")].reverse()].flat())) {
    const { e, f } = placeOf(mark);
    const box = { x: (e - left) / px, y: (f - top) / px, width: 16 + 7 * mark.lastChild.textContent.length };
    const meets = (it) => Math.abs(it.y - box.y) < 15 && it.x < box.x + box.width && box.x < it.x + it.width;
    const isWanted = mark.matches(".down, .low, .missing") || px < (mark.matches(".heard") ? 1 : 5);
    const isInView = box.x > 0 && box.x < across && box.y > 0 && box.y < down;
    if (mark.classList.toggle("named", mark.classList.toggle("chosen", mark === own) || (isWanted && isInView && !taken.some(meets)))) taken.push(box);
  }
  if (own) byId("chosen").textContent = `${own.lastChild.textContent} (#${chosen}): ${own.querySelector("title").textContent}`;
}

function zoom(factor, { clientX, clientY } = {}) {
  const { x, y, px } = view ?? whole();
  const box = map.getBoundingClientRect();
  const [right, down] = clientX === undefined ? [0, 0] : [clientX - box.x - box.width / 2, clientY - box.y - box.height / 2];
  const closer = Math.max(px / factor, CLOSEST_M / box.width);
  view = closer < whole().px ? { x: x + right * (px - closer), y: y + down * (px - closer), px: closer } : undefined;
  look();
}

function choose(id) {
  const mark = markOf(id);
  chosen = mark ? Number(id) : undefined;
  byId("chosen").textContent = map.dataset.withheld ?? `No position of station ${id} is known here.`;
  if (mark) view = { x: placeOf(mark).e, y: placeOf(mark).f, px: Math.min(view?.px ?? 2, whole().px / 2) };
  look();
  map.scrollIntoView({ block: "center" });
}

async function clear(id) {
  const answer = await post({ clear: id }).catch(() => {});
  byId("not-cleared").textContent = answer ? `Not cleared: ${await answer.text()}` : "The gateway did not answer, so the message may not be cleared.";
  byId("not-cleared").hidden = Boolean(answer?.ok);
  await refresh().catch(() => {});
}

const fingers = new Map();
map.onpointerdown = (event) => fingers.set(event.pointerId, event);
map.onpointerup = map.onpointercancel = map.onpointerleave = (event) => fingers.delete(event.pointerId);
map.onpointermove = (event) => {
  const last = fingers.get(event.pointerId);
  if (!last) return;
  fingers.set(event.pointerId, event);
  const other = [...fingers.values()].find((it) => it !== event);
  const apart = (it) => Math.hypot(it.clientX - other.clientX, it.clientY - other.clientY) || 1;
  if (other) return zoom(apart(event) / apart(last), other);
  view &&= { x: view.x - (event.clientX - last.clientX) * view.px, y: view.y - (event.clientY - last.clientY) * view.px, px: view.px };
  look();
};
// Until the map is zoomed, the wheel scrolls the page.
map.onwheel = (event) => {
  if (!view && !event.ctrlKey) return;
  event.preventDefault();
  zoom(2 ** (-event.deltaY / 200), event);
};
document.onclick = (event) => {
  const { dataset, hash } = event.target.closest("[data-zoom], [data-clear], .mark, a[href^='#station-']") ?? { dataset: {} };
  if (hash) event.preventDefault();
  if (dataset.clear) event.detail > 1 || clear(dataset.clear);
  else if (dataset.zoom) zoom(Number(dataset.zoom));
  else if (hash || dataset.station) choose(dataset.station ?? hash.replace("#station-", ""));
};
byId("find").onchange = ({ target }) => {
  const plain = (text) => text.trim().normalize().toLowerCase();
  const text = plain(target.value);
  const marks = [...map.querySelectorAll(".mark")].map((it) => [it.dataset.station, plain(it.lastChild.textContent)]);
  const found = marks.find(([id, name]) => [name, id, `#${id}`].includes(text)) ?? marks.find(([, name]) => name.includes(text));
  if (text && found) return choose(found[0]);
  chosen = undefined;
  byId("chosen").textContent = text && "No station on the map has this name or id.";
  look();
};

// Only the station knows what it has room for. A repeat gets the latest answer.
async function verdict(order) {
  for (const end = performance.now() + VERDICT_MS; ; await new Promise((done) => setTimeout(done, 200))) {
    const answer = await post(order);
    const text = await answer.text();
    if (!answer.ok || JSON.parse(text).fate !== "queued" || performance.now() > end) return [answer, text];
  }
}

// The same order again has the same key, so one whose answer was lost is carried once.
byId("order")?.addEventListener("submit", async (event) => {
  event.preventDefault();
  const order = { text: byId("text").value, to: byId("to").value === "all" ? undefined : Number(byId("to").value), urgent: byId("is-urgent").checked || undefined };
  if (Object.keys(order).some((it) => draft?.[it] !== order[it])) draft = { ...order, key: `console-${crypto.getRandomValues(new Uint32Array(4)).join("-")}` };
  try {
    const sent = draft;
    const [answer, text] = await verdict(sent);
    byId("answer").textContent = answer.ok ? "" : `Not sent: ${answer.status === 422 ? JSON.parse(text).message : text}`;
    if (draft === sent && (answer.ok || answer.status === 422)) draft = undefined;
    if (answer.ok && byId("text").value === sent.text) [byId("text").value, byId("is-urgent").checked] = ["", false];
  } catch {
    byId("answer").textContent = "The gateway did not answer, and may have the order. Send it again: it is carried once.";
  }
  await refresh().catch(() => {});
});

window.onresize = look;
document.onvisibilitychange = watch;
setInterval(watch, 1000);
setTimeout(follow, REFRESH_MS);
look();
