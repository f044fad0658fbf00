// Drives the console of `demo --console` in Chromium. `.ci/steps/live-page` runs it.
// Usage: node console.mjs SCREENSHOT ROVERS
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { chromium } from "playwright-core";

const [picture, rovers] = [process.argv[2], Number(process.argv[3])];
const run = (...words) => execFileSync(process.env.QUIET_MESH, words, { encoding: "utf8" });
const demo = spawn(process.env.QUIET_MESH, ["demo", "--console", "--stations", `${rovers}`, "--pace", "3", "--out", "demo"], { stdio: ["ignore", "pipe", "inherit"] });
process.on("exit", () => demo.kill("SIGINT"));
let said = "";
demo.stdout.on("data", (text) => (said += text));
while (!/console: \S+\n/.test(said)) await once(demo.stdout, "data", { signal: AbortSignal.timeout(600_000) });
const url = said.match(/console: (\S+)/)[1];

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
const problems = [];
// Two orders are too long, and the forged one is once not sent as JSON. The browser logs a refusal at a moment of its
// own, so each is judged by its request.
const refusable = { 400: /"forged"/, 422: /"(x{2000}|y{600})"/ };
const isWrong = (answer) => answer.status() in refusable && !(answer.url() === `${url}orders` && refusable[answer.status()].test(answer.request().postData()));
async function open(options) {
  const page = await browser.newPage(options);
  page.setDefaultTimeout(600_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (line) => line.type() === "error" && !/net::ERR|status of 4(00|22)/.test(line.text()) && problems.push(line.text()));
  page.on("response", (it) => isWrong(it) && problems.push(`${it.status()} for ${it.url()}`));
  page.on("request", (it) => it.url().startsWith(url) || problems.push(`it fetched ${it.url()}`));
  await page.goto(url);
  return page;
}
const desk = await open({ viewport: { width: 1400, height: 900 } });
const phone = await open({ viewport: { width: 360, height: 700 }, hasTouch: true, isMobile: true, deviceScaleFactor: 2 });
const shoot = (page, name) => page.screenshot({ path: picture.replace(".png", `-${name}.png`), fullPage: true });
const sees = (page, part, pattern) => page.locator(part).filter({ hasText: pattern }).first().waitFor();

// Neither page is ever loaded again.
await sees(desk, "#missing li", /Larch 1 #7 since run 2, \d\d:\d\d, \d+ \w+ ago/);
await sees(desk, "#visits li", /Relay \d+: down/);
await sees(desk, "#visits li", /low battery[^]*Battery 15% in run \d+/);
await sees(desk, "#figures", new RegExp(`of ${rovers}rovers counted[^]*\\d+samples today`));
await sees(desk, "#missing li", /Cedar 2 #12[^]*battery may be flat[^]*Last report in run \d+[^]*Battery 4%\. It was at 3\d\.\d+, -11\d\.\d+, \d+ \w+ ago/);
await sees(desk, "#to-check li", /Hazel 1 #5[^]*Battery 15%/);
await sees(desk, "#figures", /rovers reported[^]*Records saved so far: [1-9]/);
await desk.waitForFunction((count) => document.querySelectorAll(".mark.reported").length >= count - 1, rovers);
// Cedar 2 comes and goes. Hazel 1 and a relay stay low, and the relay's name goes first.
const marks = [".mark.planned, .mark.reported", '.mark.low:not([data-station="12"])', ".mark.low.named:not(.reported)"];
assert.deepEqual(await desk.evaluate((all) => all.map((it) => document.querySelectorAll(it).length), marks), [rovers, 2, 1]);
assert.ok((await desk.locator(".mark.down").count()) > 0 && (await desk.locator(".floor path").count()) > 0);
assert.equal(await desk.locator("#finders table").last().locator("a").count(), 10);

// A window can be too narrow for any map, as it is for a moment in a screenshot.
await desk.setViewportSize({ width: 1, height: 900 });
await desk.evaluate(() => window.onresize());
assert.deepEqual(problems, []);
await desk.setViewportSize({ width: 1400, height: 900 });

// A draft outlasts the page's updates, and an order and a message stay text.
const text = "<img src=x> Return & {{ 6 * 7 }}";
await phone.getByLabel("To", { exact: true }).selectOption("2");
await phone.getByLabel("The order").fill(text);
const head = await phone.locator("#head").textContent();
await phone.waitForFunction((before) => document.getElementById("head").textContent !== before, head);
await phone.getByRole("button", { name: "Send" }).tap();
await sees(desk, "#orders li", /To Cedar 1 #2: <img src=x> Return & \{\{ 6 \* 7 \}\}[^]*Delivered, by run \d+/);
assert.ok(run("inbox", "demo/fleet/station-2").includes(text));
run("order", "demo/fleet/station-3", "<img src=y> Flat tyre", "--to", "Camp");
await sees(phone, "#messages li", /From Elm 1 #3: <img src=y> Flat tyre/);

// An urgent message is a banner on every page, until one of them clears it.
run("order", "demo/fleet/station-3", "<img src=z> `MAYDAY`", "--urgent");
await sees(phone, "#urgent p", /Urgent from Elm 1 #3: <img src=z> `MAYDAY`[^]*ago\. It was at/);
await sees(desk, "#urgent p", /MAYDAY/);
assert.match(await desk.title(), /URGENT/);
await shoot(phone, "urgent");
await phone.getByRole("button", { name: "Clear" }).tap();
await desk.locator("#urgent p").waitFor({ state: "hidden" });
await sees(desk, "#messages li", /MAYDAY[^]*Cleared at/);
await desk.getByLabel("To", { exact: true }).selectOption("all");
await desk.getByLabel("The order").fill("Evacuate");
await desk.getByLabel("Urgent").check();
await desk.getByRole("button", { name: "Send" }).click();
await sees(desk, "#orders li", /Urgent, to all: Evacuate[^]*Delivered/);
assert.equal(await desk.locator("#urgent p").count(), 0, "base camp's own order is no alarm");

// A second click, however slow, does not clear the message that has slid under the pointer.
for (const rover of [3, 4]) run("order", `demo/fleet/station-${rover}`, `Help ${rover}`, "--urgent", "--to", "2");
await desk.locator("#urgent p").nth(1).waitFor();
await desk.evaluate(async () => {
  const first = () => document.querySelector("[data-clear]");
  while (first().disabled) await new Promise((done) => setTimeout(done, 50));
  const moved = new Promise((done) => new MutationObserver(() => document.querySelectorAll("[data-clear]").length < 2 && done()).observe(document.getElementById("urgent"), { childList: true, subtree: true }));
  first().click();
  await moved;
  first().click();
});
await sees(desk, "#messages li", /Urgent, from .* to Cedar 1 #2: Help \d[^]*Cleared at/);
await desk.locator("[data-clear]:enabled").waitFor();
assert.equal((await (await fetch(`${url}console.json`)).json()).urgent.length, 1);

// A selection and the focus outlast the page's updates.
await desk.locator("[data-clear]").focus();
const selected = await desk.locator("#missing li", { hasText: "Larch 1" }).locator("small > span").last().evaluate((it) => (getSelection().selectAllChildren(it), it.textContent));
const drawn = await desk.locator("#head").textContent();
await desk.waitForFunction((before) => document.getElementById("head").textContent !== before, drawn);
assert.deepEqual(await desk.evaluate(() => [`${getSelection()}`, document.activeElement.textContent]), [selected, "Clear"]);
assert.equal((await phone.locator("img").count()) + (await desk.locator("img").count()), 0);
await phone.getByLabel("The order").fill("x".repeat(2000));
await phone.getByRole("button", { name: "Send" }).tap();
await sees(phone, "#orders li", /x{2000}[^]*Refused/);
await phone.getByLabel("The order").fill("y".repeat(600));
let asked = 0;
await phone.route("**/orders", async (it) => {
  // The form waits only so long for the station, so on a busy machine its second request waits here.
  let response = await it.fetch();
  while (asked > 0 && response.ok()) response = await it.fetch();
  asked += 1;
  await it.fulfill({ response });
});
await phone.getByRole("button", { name: "Send" }).tap();
await sees(phone, "#answer", /Not sent: the text has 600 bytes/);
assert.equal(await phone.getByLabel("The order").inputValue(), "y".repeat(600));
await phone.unroute("**/orders");

// Any other refusal is a problem.
await desk.route("**/orders", (it) => it.fulfill({ status: 422 }));
await Promise.all([desk.waitForResponse("**/orders"), desk.evaluate(() => fetch("orders", { method: "POST", body: '{"text":"z"}' }).then(() => {}))]);
assert.deepEqual(problems.splice(0), [`422 for ${url}orders`]);
await desk.unroute("**/orders");

// Another site cannot have the operator's browser order: by a form, by a plain POST, or by JSON.
const forged = JSON.stringify({ text: "forged", key: "forged" });
const site = createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(`<form method=post enctype=text/plain action=${url}orders><input name='{"key":"form","text":"forged' value='"}'></form>`));
await once(site.listen(0, "127.0.0.1"), "listening");
const rival = await browser.newPage();
await rival.goto(`http://127.0.0.1:${site.address().port}/`);
const post = ([to, body]) => Promise.allSettled(["no-cors", "cors"].map((mode) => fetch(to, { method: "POST", mode, body, headers: { "Content-Type": "application/json" } })));
await rival.evaluate(post, [`${url}orders`, forged]);
await Promise.all([rival.waitForURL(/orders/), rival.evaluate(() => document.forms[0].submit())]);
const orders = async () => (await (await fetch(`${url}console.json`)).json()).orders.map((it) => it.text);
assert.ok(!(await orders()).includes("forged"));
await desk.evaluate(post, [`${url}orders`, forged]);
assert.ok((await orders()).includes("forged"), "the same from the console's own page is taken");
await rival.close();
site.close();

await shoot(desk, "desk");
await shoot(phone, "phone");
const fits = () => phone.evaluate(() => document.documentElement.scrollWidth <= 360);
assert.ok(await fits(), "a phone scrolls sideways");
await phone.getByLabel("Find a station").fill("lARCH 1");
await phone.keyboard.press("Enter");
await sees(phone, "#chosen", /^Larch 1 \(#7\): Missing\. .* at 3\d\.\d+, -11\d\.\d+/);
// The map may be drawn again at any moment, so both are found and measured in one step.
const [mark, map] = await phone.evaluate(() => [".mark.chosen circle", "#map"].map((it) => document.querySelector(it).getBoundingClientRect().toJSON()));
assert.ok(Math.abs(mark.x + mark.width / 2 - map.x - map.width / 2) < 2 && mark.width > 8 && mark.width < 20);
await phone.screenshot({ path: picture.replace(".png", "-zoomed.png") });

// Nothing is current while base camp's station is hung or dead, or while the gateway is.
for (const kind of ["pause", "crash"]) {
  await sees(phone, "#missing", /As of run \d+/);
  run("fault", "demo", kind, "0");
  await sees(phone, "#alarms", /station does not answer[^]*The last answer came at/);
  assert.doesNotMatch(await phone.locator("body").innerText(), /As of|Nobody|None needs/);
  assert.match(await phone.locator("#missing").innerText(), /Not known now\. These were missing in run \d+/);
  assert.ok(await fits(), "a phone scrolls sideways");
  await shoot(phone, "silent");
  run("fault", "demo", "heal");
}
await sees(phone, "#missing", /As of run \d+/);
const gateway = Number(execFileSync("pgrep", ["--parent", `${demo.pid}`, "--full", " gateway "], { encoding: "utf8" }));
process.kill(gateway, "SIGSTOP");
await phone.getByText(/The gateway has not answered for \d+ s/).waitFor();
assert.match(await phone.locator("#missing").innerText(), /Not known now/);
const [banner, message] = await phone.evaluate(() => (scrollTo(0, 600), ["#lost", "#urgent p"].map((it) => document.querySelector(it).getBoundingClientRect().toJSON())));
assert.ok(banner.bottom <= message.top, "the banner covers an urgent message");
await phone.getByRole("button", { name: "Clear" }).tap();
await sees(phone, "#not-cleared", /did not answer/);
assert.match(run("rovers", "demo/fleet/station-0"), /(^|\n)old +No gateway[^]*missing in run [^\n]*not known now/);
process.kill(gateway, "SIGCONT");
await phone.locator("#lost").waitFor({ state: "hidden" });

assert.deepEqual(problems, []);
await browser.close();
demo.kill("SIGINT");
assert.deepEqual(await once(demo, "exit"), [0, null]);
assert.throws(() => readFileSync(`/proc/${gateway}/stat`), "the gateway outlived the demo");
