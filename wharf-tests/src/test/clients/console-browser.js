// What the tests of the web console share.
const assert = require('node:assert/strict');
const { existsSync } = require('node:fs');
const { Client } = require('pg');
const { chromium } = require('playwright-core');

async function connect(options) {
  const client = new Client(options);
  await client.connect();
  return client;
}

async function waitForText(page, selector, text) {
  await page.locator(selector).filter({ hasText: text }).first().waitFor();
}

async function openStatement(page, selector, text) {
  await page.locator(selector).filter({ hasText: text }).first().click();
  await waitForText(page, '#dialog-text', text);
}

const clickButton = (scope, name) => scope.getByRole('button', { name }).click();

function findChromium() {
  const executablePath = process.env.CHROMIUM
    ?? process.env.PATH.split(':').map(directory => `${directory}/chromium`).find(existsSync);
  assert.ok(executablePath, 'chromium is not on PATH; install it, or set CHROMIUM to the path of Chromium or Chrome');
  return executablePath;
}

async function runTest(url, test) {
  const browser = await chromium.launch({
    executablePath: findChromium(),
    args: ['--disable-background-networking', '--disable-component-update', '--disable-sync', '--disable-quic'],
  });
  try {
    const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
    const problems = [];
    page.on('pageerror', error => problems.push(error.message));
    page.on('request', request => request.url().startsWith(url) || problems.push(`requested ${request.url()}`));
    page.on('console', message => message.text().includes('Content Security Policy') && problems.push(message.text()));
    await test(page, browser);
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
}

/** Runs `test` on a new page, which must raise no error and request nothing outside `url`. */
const runInBrowser = (url, test) => runTest(url, test).catch(error => {
  console.error(error);
  process.exit(1);
});

module.exports = { clickButton, connect, openStatement, runInBrowser, waitForText };
