// Drives the console's history, erasures and outcomes in Chromium.
// Usage: node console-history.js URL STEP, with the PG* variables of the same cluster.
// ConsoleHistoryTest runs the steps, and restarts or drains nodes between them.
const assert = require('node:assert/strict');
const { clickButton, connect, openStatement, runInBrowser, waitForText } = require('./console-browser.js');

const DATE_TIME = /\d{4}-\d\d-\d\d \d\d:\d\d:\d\d/;
const SLOW_QUERY = "SELECT count(*) FROM parcels a, parcels b WHERE md5((a.id + b.id)::text) = 'private'";

/** Repeats the search until it finds `expected`, because rows are stored in the background. */
async function searchUntil(page, sectionId, text, expected) {
  const section = page.locator(`#${sectionId}`);
  await section.getByLabel('Search').fill(text);
  while (await section.locator('tbody tr').filter({ hasText: expected }).count() === 0) {
    await clickButton(section, 'Search');
    await page.waitForTimeout(500);
  }
}

async function testErasures(page, client) {
  await client.query("CREATE TABLE customers WITH (erase_key = 'id') AS SELECT generate_series(1, 10) AS id");
  await client.query('ERASE FROM customers WHERE id = 7');
  await waitForText(page, '#erasures tbody tr', /^customers1openThe rewrite of its files.*\d{4}-.*\d{4}-/);
  await client.query('OPTIMIZE customers PURGE');
  await waitForText(page, '#erasures tbody tr', /rewrittenThe expiry|purged/);
  await client.query("VACUUM customers RETAIN '0 seconds'");
  await waitForText(page, '#erasures .green', 'purged');
  await searchUntil(page, 'audit', 'erasure', 'ERASE FROM customers WHERE id = ?');
}

async function testOutcomes(page, client) {
  const winner = await connect();
  await client.query('BEGIN');
  await client.query('DELETE FROM customers WHERE id = 1 AND 0 = 0');
  await winner.query('DELETE FROM customers WHERE id = 1');
  await assert.rejects(client.query('COMMIT'), { code: '40001' });
  await waitForText(page, '#conflicts .lost a', 'id = 1 AND 0 = 0');
  await waitForText(page, '#conflicts .cause a', /id = 1$/);
  await waitForText(page, '#recent tbody tr', /0 = 0rolled back/);

  // The retry reserves its row, so the other DELETE waits.
  await client.query('BEGIN');
  await client.query('DELETE FROM customers WHERE id = 2');
  const busy = client.query('SELECT pg_sleep(1.5)');
  const deletion = winner.query('DELETE FROM customers WHERE 2 = id');
  await busy;
  await client.query('ROLLBACK');
  await deletion;
  await waitForText(page, '#recent tbody tr', /WHERE id = 2rolled back/);
  await waitForText(page, '#recent .cause', new RegExp(`Waited .* for a reservation of wharf \\(pid ${client.processID}\\)`));

  await assert.rejects(client.query('SELECT 1 / 0'), { code: '22012' });
  await waitForText(page, '#recent .red', 'division by zero');
  await assert.rejects(client.query('SELECT $1::text::integer', ['private']), { code: '22P02' });
  await waitForText(page, '#recent .red', 'invalid text representation');
  assert.match(await page.locator('#recent td').first().textContent(), DATE_TIME);
  await searchUntil(page, 'history', 'rolled_back', 'DELETE FROM customers WHERE id = ? AND ? = ?');
  await winner.end();
}

async function testEndingASession(page) {
  const client = await connect();
  client.on('error', () => {});
  await client.query('SELECT 1 AS quick');
  const termination = assert.rejects(client.query('SELECT pg_sleep(61)'), { code: '57P01' });
  await waitForText(page, '#running a', 'pg_sleep(61)');
  await page.setViewportSize({ width: 360, height: 640 });
  await openStatement(page, '#recent a', 'AS quick');
  const close = await page.getByRole('button', { name: 'Close' }).boundingBox();
  assert.ok(close.x + close.width <= 360);

  let warning;
  page.once('dialog', confirmation => {
    warning = confirmation.message();
    confirmation.accept();
  });
  await clickButton(page, 'End session');
  await termination;
  assert.match(warning, /stops its running statement \d+: SELECT pg_sleep\(61\)/);
  await waitForText(page, '#dialog-result', 'The session was ended. It was running');
  await clickButton(page, 'Close');
  await page.setViewportSize({ width: 1280, height: 800 });
  await waitForText(page, '#recent tbody tr', /pg_sleep\(61\).*57P01/);
}

async function testManyRunningStatements(page) {
  const clients = await Promise.all(Array.from({ length: 12 }, connect));
  await Promise.all(clients.map((client, index) => client.query(`DECLARE c${index} CURSOR WITH HOLD FOR SELECT 1`)));
  await waitForText(page, '#running-count', '(12)');
  assert.equal(await page.locator('#running tbody tr').count(), 12);
  assert.ok(await page.locator('#running .content').evaluate(content => content.scrollHeight <= content.clientHeight));

  await page.locator('#running a').filter({ hasText: 'c5 ' }).focus();
  for (let count = 0; count < 3; count++) {
    await page.waitForResponse('**/console/state*');
  }
  assert.match(await page.evaluate(() => document.activeElement.textContent), /^DECLARE c5 /);
  await Promise.all(clients.map(client => client.end()));
}

async function testUnprivilegedUser(browser, url, client) {
  await client.query('CREATE USER visitor');
  const visitor = await connect({ user: 'visitor' });
  await visitor.query('SELECT 1 AS own');
  await client.query('SELECT 1;'.repeat(30));
  const page = await browser.newPage({ extraHTTPHeaders: { authorization: `Basic ${btoa('visitor:')}` } });
  await page.goto(url);
  await waitForText(page, '#user', 'Signed in as visitor');
  await waitForText(page, '#recent a', 'SELECT 1 AS own');
  await searchUntil(page, 'history', 'own', 'SELECT ? AS own');
  await searchUntil(page, 'audit', '', 'SQL TRUST');
  assert.doesNotMatch((await page.locator('#recent td, #history td, #audit td, #erasures td').allTextContents()).join(), /wharf|customers/);
  await visitor.end();
}

const steps = {
  async beforeRestart(page, browser, url) {
    const client = await connect();
    await testErasures(page, client);
    await testOutcomes(page, client);
    await testEndingASession(page);
    await testManyRunningStatements(page);
    await testUnprivilegedUser(browser, url, client);
    await client.query("CREATE TABLE parcels AS SELECT generate_series(1, 100000) AS id; SET statement_timeout = '6s'");
    await assert.rejects(client.query(SLOW_QUERY), { code: '57014' });
    await searchUntil(page, 'history', '57014', 'FROM parcels a');
    await client.end();
  },

  async afterRestart(page) {
    await waitForText(page, '#summary', '3 of 3 nodes reachable, 1 drained');
    await waitForText(page, '#nodes td', 'worker, drained');

    await page.locator('#history').getByLabel('Order').selectOption('cpu_ms');
    await openStatement(page, '#history tbody tr:first-child a', 'FROM parcels a');
    await waitForText(page, '#dialog-summary', /From the query history.*query canceled/);
    await waitForText(page, '#dialog-stages', 'Scan parcels');
    assert.doesNotMatch(await page.locator('dialog').textContent(), /private/);
    await clickButton(page, 'Close');

    await page.route('**/console/state*', route => route.abort());
    await page.locator('.stale #summary').waitFor();
    assert.equal(await page.locator('#summary').evaluate(summary => getComputedStyle(summary).textDecorationLine), 'line-through');
  },
};

const [url, step] = process.argv.slice(2);
runInBrowser(url, async (page, browser) => {
  await page.goto(url);
  await steps[step](page, browser, url);
});
