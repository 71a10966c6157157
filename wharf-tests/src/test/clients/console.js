// Drives the web console in Chromium. Usage: node console.js URL, with the PG* variables of the same cluster.
// MonitoringEndpointsTest runs it on a cluster of 2 coordinators and 1 worker.
const assert = require('node:assert/strict');
const { clickButton, connect, openStatement, runInBrowser, waitForText } = require('./console-browser.js');

const MARKUP = '<img src=x onerror=alert(1)><b>"&amp;';
const TABLE = `"${MARKUP.replaceAll('"', '""')}"`;

async function testConsole(page, url) {
  const [first, second] = [await connect(), await connect()];
  await first.query(`CREATE TABLE ${TABLE} AS SELECT id, 0 AS v FROM generate_series(1, 1000) id`);
  await first.query(`DELETE FROM ${TABLE} WHERE id <= 150`);
  await first.query(`BEGIN; UPDATE ${TABLE} SET v = 1 WHERE id = 500`);
  await second.query(`DELETE FROM ${TABLE} WHERE id = 500`);
  await assert.rejects(first.query('COMMIT'), { code: '40001' });
  // The COPY runs until its client ends it.
  first.query({ submit: connection => connection.query(`COPY ${TABLE} FROM STDIN`), handleCopyInResponse() {}, handleError() {} });

  await page.goto(url);
  await waitForText(page, '#running code', `COPY ${TABLE} FROM STDIN`);
  await waitForText(page, '#running .stage', 'read input');
  await waitForText(page, '#tables tbody tr', MARKUP);
  assert.deepEqual(
    (await page.locator('#tables tr').filter({ hasText: MARKUP }).locator('td').allTextContents()).slice(0, 3),
    [MARKUP, '849', '151 15%']);
  await waitForText(page, '#conflicts td', `Lost to wharf (pid ${second.processID}), which updated or deleted one of the same rows`);
  await waitForText(page, '#conflicts .cause a', `DELETE FROM ${TABLE} WHERE id = 500`);
  await waitForText(page, '#summary', '3 of 3 nodes reachable');
  assert.equal(await page.locator('#nodes tbody tr').count(), 3);
  assert.equal(await page.locator('main img, main b').count(), 0);

  assert.deepEqual(await page.locator('.content').evaluateAll(
    panels => panels.filter(panel => panel.scrollWidth > panel.clientWidth).map(panel => panel.parentElement.id)), []);

  await second.query('SELECT 1');
  await page.locator('#latency path[d^="M"]').first().waitFor({ state: 'attached' });
  await page.waitForFunction(() => document.querySelector('#commits path.green')?.getBBox().height > 0);

  await waitForText(page, '#running td.number', / s$/);
  await first.end();
  await waitForText(page, '#slow td.wide', 'FROM STDIN');
  await waitForText(page, '#running', 'No statement is running.');
  await second.end();

  await page.route('**/console/state*', route => route.fulfill({ status: 500, body: 'injected failure' }));
  await waitForText(page, '#connection.failed', 'injected failure');
  await page.unrouteAll();
  await waitForText(page, '#connection', 'Updated');
}

async function testStatementDialog(page) {
  const client = await connect();
  await client.query('CREATE TABLE parcels AS SELECT id FROM generate_series(1, 2000000) id');
  const sql = `SELECT max(md5(a.id || $1 || b.id)) FROM parcels a FULL JOIN parcels b ON a.id / 200 = b.id / 200 -- ${MARKUP.repeat(200)}`;
  const failure = assert.rejects(client.query(sql, ['private parameter']), { code: '57014' });

  await openStatement(page, '#running a', 'FULL JOIN');
  assert.equal(await page.locator('#dialog-text').textContent(), sql);
  await page.locator('#dialog-text').selectText();
  // The join reads only exchanges, and its progress moves before its task has finished.
  const joinStage = page.locator('#dialog-stages tr').filter({ hasText: /Join FULL[^]*\n(?!0%)[\d.]+%0\// });
  const firstProgress = await joinStage.locator('td').nth(3).textContent();
  await joinStage.filter({ hasNotText: firstProgress }).waitFor();
  assert.doesNotMatch(await page.locator('dialog').textContent(), /private parameter/);
  await page.waitForResponse('**/console/statements/*');
  await page.waitForResponse('**/console/statements/*');
  assert.equal(await page.evaluate(() => getSelection().toString()), sql);

  await clickButton(page, 'Cancel statement');
  await failure;
  await waitForText(page, '#dialog-summary', '57014');
  await clickButton(page, 'Close');
  await client.end();
}

async function testReservationHolder(page) {
  const [holder, waiter] = [await connect(), await connect()];
  const update = 'UPDATE reserved SET v = v + 1';
  await holder.query('CREATE TABLE reserved AS SELECT 0 AS v');
  // The retry of a write that lost a conflict reserves its rows.
  await holder.query(`BEGIN; ${update}`);
  await waiter.query(update);
  await assert.rejects(holder.query('COMMIT'), { code: '40001' });
  await holder.query(`BEGIN; ${update}`);
  // The UPDATE has ended. Only activity keeps its reservation from expiring.
  holder.on('error', () => {});
  const sleepUntilFailure = () => holder.query('SELECT pg_sleep(2)').then(sleepUntilFailure);
  const termination = assert.rejects(sleepUntilFailure(), { code: '57P01' });
  await waiter.query('SELECT 1;'.repeat(1001));
  const deletion = waiter.query('DELETE FROM reserved');

  await waitForText(page, '#running .cause', `reservation of wharf (pid ${holder.processID}), whose transaction is still open`);
  await openStatement(page, '#running .cause a', update);
  page.once('dialog', confirmation => confirmation.accept());
  await clickButton(page, 'End session');
  await termination;
  assert.equal((await deletion).rowCount, 1);
  await clickButton(page, 'Close');
  await waiter.end();
}

async function testPagingAndStaleness(page) {
  await Promise.all(Array.from({ length: 11 }, async () => {
    const client = await connect();
    // A cursor's query runs until it is closed.
    await client.query('DECLARE c CURSOR WITH HOLD FOR SELECT 1');
    await new Promise(resolve => setTimeout(resolve, 1100));
    await client.end();
  }));
  await waitForText(page, '#slow tbody tr:nth-child(10)', 'DECLARE');

  await clickButton(page, 'Pause');
  await clickButton(page.locator('#slow'), 'Next');
  await openStatement(page, '#slow a', 'FULL JOIN');
  assert.ok((await page.locator('#dialog-text').textContent()).endsWith(MARKUP.repeat(200)));
  await waitForText(page, '#dialog-stages', 'Scan parcels');
  await clickButton(page, 'Close');
  await waitForText(page, '.stale #connection', 'Paused');
  await clickButton(page, 'Pause');
  await waitForText(page, 'body:not(.stale) #connection', 'Updated');

  await page.route('**/console/state*', () => {});
  await waitForText(page, '.stale #connection', 'No reply from the coordinator since');
}

const url = process.argv[2];
runInBrowser(url, async page => {
  await testConsole(page, url);
  await testReservationHolder(page);
  await testStatementDialog(page);
  await testPagingAndStaleness(page);
});
