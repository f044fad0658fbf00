// Drives the live page in Chromium. `.ci/steps/live-page` runs it beside the scenarios that it names.
// Usage: node live-page.mjs SCREENSHOT
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { get } from "node:http";
import { chromium } from "playwright-core";

const run = (...words) => execFileSync(process.env.QUIET_MESH, words, { encoding: "utf8" });
const fault = (...words) => run("fault", "fenced-out", ...words);
const writeRows = (path, rows) => writeFileSync(path, rows.join("\n"));

process.setMaxListeners(20);

function launch(name, live, { pace = 3, out = `${name}-out` } = {}) {
  const words = ["cluster", name, "--out", out, "--seed", "1", "--keep-running", "--pace", `${pace}`, live];
  const child = spawn(process.env.QUIET_MESH, words, { stdio: ["ignore", "pipe", "inherit"] });
  process.on("exit", () => child.kill("SIGINT"));
  let [said, isStopping] = ["", false];
  child.on("exit", (code, signal) => assert.ok(isStopping, `${name} ended by itself with ${code ?? signal}: ${said}`));
  child.stdout.on("data", (text) => (said += text));
  const says = async (pattern) => {
    while (!pattern.test(said)) await once(child.stdout, "data", { signal: AbortSignal.timeout(300_000) });
    return said.match(pattern)[0];
  };
  return { says, signal: (name) => child.kill(name), stop: () => (isStopping = child.kill("SIGINT")) && once(child, "exit") };
}

function survey(name) {
  const [header, ...rows] = readFileSync(`${name}/stations.csv`, "utf8").trim().split("\n");
  const [xs, ys] = ["x_m", "y_m"].map((it) => rows.map((row) => row.split(",")[header.split(",").indexOf(it)]));
  const [relays, listeners] = ["relay", "listener"].map((it) => [...rows.keys()].filter((id) => rows[id].includes(it)));
  return { header, rows, xs, ys, relays, listeners, fromWest: listeners.toSorted((a, b) => xs[a] - xs[b]) };
}

// Before run N, rover 0 drives to rover 100 + N % 100, so the map tells which run it is of.
const { header, rows, xs, ys, relays, listeners } = survey("fenced");
const rovers = rows.length - relays.length;
writeRows("fenced/stations.csv", [`${header},name`, ...rows.map((row, id) => `${row},${["<img src=x>", "7", "Ame\u0301lie"][id] ?? ""}`)]);
writeRows("fenced/moves.csv", ["run,station,x_m,y_m", ...Array.from(Array(1000).keys(), (at) => `${at},0,${xs[100 + (at % 100)]},${ys[100 + (at % 100)]}`)]);

const cluster = launch("fenced", "--live");
const url = await cluster.says(/http:\S+\/(?=\n)/);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
const page = await browser.newPage({ viewport: { width: 1500, height: 900 } });
// This only ends a test that would hang. All that it waits for lasts or recurs, and a run's row stays for longer than this.
page.setDefaultTimeout(400_000);
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("console", (line) => line.type() === "error" && !line.text().includes("net::ERR") && problems.push(line.text()));
page.on("request", (it) => it.url().startsWith(url) || problems.push(`it fetched ${it.url()}`));
const station = (id, state) => page.locator(`[data-station="${id}"]${state ? `[data-state="${state}"]` : ""}`);
const legend = (text) => page.locator("#legend").getByText(text, { exact: true });

await page.goto(url);
await page.getByRole("cell", { name: `count ${rovers},` }).first().waitFor();
assert.equal(await page.locator("circle.station").count(), rows.length);
assert.match(await station(0).textContent(), /<img src=x>/, "a name stays text");
await page.getByRole("heading", { name: /run \d+, (entries|gather|spread)/ }).waitFor();

// Base camp is told of each kind of trouble.
const distance = (a, b) => Math.hypot(xs[a] - xs[b], ys[a] - ys[b]);
const nearest = (to, among) => among.toSorted((a, b) => distance(a, to) - distance(b, to));
const lost = nearest(50, listeners).slice(0, 4);
fault("crash", `1,4-10,${lost}`);
fault("pause", "2");
fault("cut", "3");
await station(1, "down").waitFor();
await station(2, "paused").waitFor();
await station(lost[0], "relay down").waitFor();
await legend("1 behind a cut").waitFor();
await page.getByText(new RegExp(`Mend relay (${lost.join("|")}) first`)).waitFor();
await page.getByText("Floor is not served").waitFor();
await page.locator("polygon.unserved").first().waitFor();
await page.getByText("Also not running:").waitFor();
await page.getByRole("cell", { name: "coordinator <img src=x>," }).first().waitFor();

// What has not changed is not drawn again, or a click on it could be lost.
const row = await page.locator("#runs tr").last().elementHandle();
const clock = await page.locator("#clock").textContent();
await page.waitForFunction((before) => document.getElementById("clock").textContent !== before, clock);
assert.ok(await row.evaluate((it) => it.isConnected));

// Rovers on unserved floor commit a result that excludes them, and are counted once.
await page.getByLabel("who committed").check();
await page.locator("circle.excluded").first().waitFor();
const counts = await page.evaluate(() => [
  document.querySelectorAll('[data-state="committed"]').length,
  Number(document.querySelector("#runs td:nth-child(3)").textContent),
  Number(document.getElementById("legend").innerText.match(/(\d+) committed/)[1]),
  document.querySelectorAll("circle.excluded").length,
]);
assert.deepEqual(counts.slice(0, 3), Array(3).fill(rovers - 10));
assert.ok(counts[3] > 10);

await page.getByLabel("this run's progress").check();
fault("heal");
await page.getByText(/heard of (\d+) of \1 relays\.$/).waitFor();

// One station can be found, and is then large enough to point at.
await page.getByLabel("Find a station").fill("<img src=x>");
await page.keyboard.press("Enter");
await page.getByText("Station 0: <img src=x>,").waitFor();
await page.waitForFunction(() => document.querySelector('[data-station="0"]').getBoundingClientRect().width > 8);
assert.equal(await page.locator("img").count(), 0);
await page.screenshot({ path: process.argv[2].replace(".png", "-zoomed.png") });
const find = async (text) => {
  await page.getByLabel("Find a station").fill(text);
  await page.keyboard.press("Enter");
  return page.getByLabel("Find a station").evaluate((it) => it.validationMessage);
};
assert.match(await find("7"), /station 1 or station 7/);
for (const [text, id] of [["name:7", 1], ["#7", 7], ["Am\u00e9lie", 2], ["name:7", 1], ["aM\u00c9LIE", 2]]) {
  assert.equal(await find(text), "");
  await page.getByText(`Station ${id}:`, { exact: false }).and(page.locator("#chosen")).waitFor();
}
await page.setViewportSize({ width: 360, height: 700 });
assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "a phone scrolls sideways");
await page.setViewportSize({ width: 1500, height: 900 });
await page.getByRole("button", { name: "Whole map" }).click();
assert.match(await page.locator("#map > svg").getAttribute("viewBox"), /^0 0 1024 /);

const foreign = await new Promise((done) => get(url, { headers: { Host: "example.com" } }, done));
assert.equal(foreign.resume().statusCode, 403);

// The last run's outcomes are drawn where the rovers were in it, and a rover's vote stands to the deadline.
await page.getByLabel("who committed").check();
await page.waitForFunction(() => {
  const [last, x] = [Number(document.querySelector("#runs td").textContent), (id) => document.querySelector(`[data-station="${id}"]`).getAttribute("cx")];
  return document.getElementById("title").textContent.includes(`run ${last + 1},`) && x(0) === x(100 + (last % 100));
});
await page.getByLabel("this run's progress").check();
await page.waitForFunction(
  () => document.querySelector("#phases .current:last-child") && !document.querySelector('[data-state="gathering"]') && !document.querySelector('[data-state="no answer"]'),
);

// The page greys out while the launcher is stopped. A shell that exits can wake it, so the signal is repeated.
const stops = setInterval(() => cluster.signal("SIGSTOP"), 200);
await page.getByText("does not answer").waitFor().finally(() => (clearInterval(stops), cluster.signal("SIGCONT")));
await page.getByText("does not answer").waitFor({ state: "hidden" });

// A tab that is hidden through two runs and the end comes back to the last run, and its map.
const hide = (value) =>
  page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, value);
await hide(true);
const shown = Number(await page.locator("#runs td").first().textContent());
await cluster.says(new RegExp(`run ${shown + 2}:`));
await cluster.stop();
await hide(false);
await page.getByText("The cluster has ended").waitFor();
assert.match(await page.locator("#heard").textContent(), /channel is not running/);
const last = JSON.parse(readFileSync("fenced-out/summary.json")).runs - 1;
assert.equal(await page.locator("#runs td").first().textContent(), `${last}`);
assert.equal(await station(0).getAttribute("cx"), await station(100 + (last % 100)).getAttribute("cx"));

// Another cluster takes the port, and the page follows it.
const samePort = `--live=${new URL(url).port}`;
await page.getByRole("button", { name: "Zoom in" }).click();
const next = launch("alone", samePort);
await page.getByText("on the apertures schedule").waitFor();
await page.locator("polygon.aperture").first().waitFor();
assert.equal(await page.locator("circle.station").count(), 60);
assert.equal(await page.locator("#chosen").textContent(), "");
assert.match(await page.locator("#map > svg").getAttribute("viewBox"), /^0 0 1024 /);
assert.ok((await page.getByText("The cluster has ended").isHidden()) && (await page.locator("#fence").isHidden()));

// It shows what `steer` does too.
const steer = (...words) => run("steer", "alone-out/channel", ...words);
steer("cut", "4", "5");
await legend("2 behind a cut").waitFor();
steer("heal");
const [, x7, y7] = readFileSync("alone/stations.csv", "utf8").split("\n")[8].split(",");
steer("move", "40", x7, y7);
await page.waitForFunction(() => new Set([7, 40].map((id) => document.querySelector(`[data-station="${id}"]`).getAttribute("cx"))).size === 1);

// A stream that breaks is not taken for the end.
await page.route("**/events", (route) => route.abort());
await page.reload();
await page.getByText("does not answer").waitFor();
await page.unroute("**/events");
await page.getByText("does not answer").waitFor({ state: "hidden" });
await next.stop();

// A flood breaks the fence. The scenario has it, so `heal` brings back only one listener.
const shore = survey("flooded");
const [weak] = shore.fromWest.slice(shore.fromWest.length / 3);
const flood = shore.relays.filter((id) => id !== weak && Math.abs(shore.xs[id] - shore.xs[weak]) < 760);
writeRows("flooded/faults.csv", ["at,until,kind,stations", `1,2,crash,${weak}`, `1,,crash,${flood.join(" ")}`]);
const flooded = launch("flooded", samePort);
await page.goto(await flooded.says(/http:\S+\/(?=\n)/));
await flooded.says(/run 0:/);
run("fault", "flooded-out", "crash", `${weak}`);

// Relays that lie behind dead ones may be dead too, and no long list is cut off in silence.
await page.getByRole("cell", { name: /\d+ in all/ }).first().waitFor();
await page.getByText(/and [1-9]\d* are running/).waitFor();
await page.getByLabel("who committed").check();
await page.locator('[data-state="relay up but not heard"]').first().waitFor();
// The fence's lines, the legend and the run's row give the same counts, and only a dead relay is to be mended.
await page.waitForFunction(() => {
  const numbers = (id, pattern) => document.querySelector(id).innerText.match(pattern)?.slice(1).map(Number) ?? [];
  const [missed, dead, running] = numbers("#upkeep", /Of the (\d+) that were not heard, (\d+) have no power.* and (\d+) are running/);
  const [inRow] = numbers("#runs tr", /relays not heard (\d+) in all/);
  const inLegend = numbers("#legend", /(\d+) relays with no power\s+(\d+) relays running but not heard/);
  const [first] = numbers("#upkeep", /Mend relay (\d+)/);
  const isDead = document.querySelector(`[data-station="${first}"][data-state="relay down"]`);
  return isDead && missed === inRow && missed === dead + running && `${inLegend}` === `${[dead, running]}`;
});
const painted = () => page.locator('[data-state="relay down"]').count();
const inLastRun = await painted();
await page.getByLabel("this run's progress").check();
assert.ok(inLastRun <= (await painted()), "live relays behind the break are painted dead");

// The listener comes back, and the fence hangs on it.
run("fault", "flooded-out", "heal");
await page.getByText(`If relay ${weak} fails too`).waitFor();
await page.locator("circle.weak").first().waitFor();
await page.getByLabel("this run's progress").check();
await page.waitForFunction(() => {
  const raster = document.getElementById("raster");
  const isBusy = /entries|gather|spread|votes/.test(document.getElementById("title").textContent);
  return isBusy && raster.getContext("2d").getImageData(0, 0, raster.width, raster.height).data.some((byte) => byte > 0);
});
await page.screenshot({ path: process.argv[2] });
assert.equal(await page.locator("#counts div").count(), await page.locator("path.post").count());
await flooded.stop();

// In hairpins, the floor between two ends of a stretch is no straight line.
const bent = launch("hairpins", samePort);
const strike = (...words) => run("fault", "hairpins-out", ...words);
await page.goto(await bent.says(/http:\S+\/(?=\n)/));
await page.getByText(/heard of (\d+) of \1 relays/).waitFor();
await page.getByLabel("who committed").check();
const { relays: fence, fromWest } = survey("hairpins");
strike("crash", `${fromWest.slice(0, fromWest.length * 0.45)}`);
await page.waitForFunction(() => {
  const middle = (it) => (({ x, y, width, height }) => [x + width / 2, y + height / 2])(it.getBoundingClientRect());
  const [tiles, excluded, rovers] = ["polygon.unserved", "circle.excluded", '[data-state="committed"], [data-state="aborted"]'].map((it) =>
    [...document.querySelectorAll(it)].map(middle),
  );
  const share = (these, those, reach) => these.filter((a) => those.some((b) => Math.hypot(a[0] - b[0], a[1] - b[1]) < reach)).length / these.length;
  return excluded.length > 10 && share(excluded, tiles, 25) > 0.9 && share(tiles, rovers, 60) > 0.9;
});
await page.screenshot({ path: process.argv[2].replace(".png", "-hairpins.png") });

// With the whole fence dead, nothing that an earlier run told is shown.
strike("crash", `${fence}`);
await page.getByText(/Run \d+ brought no news of the fence/).waitFor();
assert.equal(await page.locator("#upkeep li, circle.mend, polygon.unserved").count(), 1);
strike("heal");
await page.getByText(/heard of (\d+) of \1 relays/).waitFor();
await bent.stop();

// Every rover is paused from the last silence of run 1.
const outcome = (number, text) => page.locator("#runs tr").filter({ has: page.locator(`td:first-child:text-is("${number}")`), hasText: text });
writeRows("small/faults.csv", ["at,until,kind,stations", "1.999,,pause,0 1 2 3 4 5 6 7"]);
const paused = launch("small", samePort, { out: "paused-out" });
await page.goto(await paused.says(/http:\S+\/(?=\n)/));
await outcome(1, "no answer").waitFor();
await paused.stop();

// Now each wakes once run 2 has ended, and loses its store before run 5.
writeRows("small/faults.csv", ["at,until,kind,stations", "1.999,3,pause,0 1 2 3 4 5 6 7", "4.999,5,wipe-all,0 1 2 3 4 5 6 7"]);
const small = launch("small", samePort);
await page.goto(await small.says(/http:\S+\/(?=\n)/));
await outcome(1, "count 8").waitFor();
await outcome(5, "committed with no members").waitFor();
await small.stop();

// With no posts it claims nothing of hiding.
writeRows("small/faults.csv", ["at,until,kind,stations"]);
writeRows("small/posts.csv", readFileSync("small/posts.csv", "utf8").split("\n").slice(0, 1));
const camp = launch("small", samePort, { out: "camp-out" });
await page.goto(await camp.says(/http:\S+\/(?=\n)/));
await page.getByText("This scenario has no posts").waitFor();

// A run that nobody has answered for gets its outcome on the same page, once they wake.
await page.getByRole("cell", { name: "count 8," }).first().waitFor();
run("fault", "camp-out", "pause", "0-7");
const asleep = await page.locator("#runs tr", { hasText: "no answer" }).last().locator("td").first().textContent();
run("fault", "camp-out", "heal");
await outcome(asleep, /count 8|aborted/).waitFor();
await camp.stop();

// A cluster that ends in its first run has no outcome to show.
const brief = launch("small", samePort, { pace: 1000, out: "brief-out" });
await page.goto(await brief.says(/http:\S+\/(?=\n)/));
await page.getByText("No run has brought news").waitFor();
await brief.stop();
await page.getByText("It played no whole run").waitFor();
await legend("8 with no run yet").waitFor();

// The labels of a map with many marks do not overprint.
run("plan", "alone", "--fence", "none", "--range", "110", "--runs", "0", "--map", "marked.svg");
await page.setContent(readFileSync("marked.svg", "utf8"));
const boxes = await page.locator("text").evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
const meet = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
assert.ok((await page.locator("text[textLength]").count()) > 2);
assert.ok(boxes.every((a, at) => !boxes.slice(0, at).some((b) => meet(a, b))));
await page.screenshot({ path: process.argv[2].replace(".png", "-marked.png") });
assert.deepEqual(problems, []);
await browser.close();
