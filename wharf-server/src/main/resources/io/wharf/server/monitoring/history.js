// The searches of the stored history. Each is a query, so it runs only when the user asks.

import { createElement, createPageButtons, createTable, updateContent } from './elements.js';
import { formatDateTime, formatDuration } from './format.js';
import { createStatementText, describeResult } from './panels.js';
import { sendRequest } from './requests.js';

export const formatTimestamp = epochMicroseconds => formatDateTime(epochMicroseconds / 1000);

export function describeStoredResult({ state, sqlstate }) {
  return state === 'uncommitted' ? state : describeResult({ sqlState: sqlstate, rolledBack: state === 'rolled_back' });
}

const createStatementTable = rows => createTable(rows, 'No statement matches. A statement is stored within 10 s.', [
  ['Ended', 'muted', row => formatTimestamp(row.ended_at)],
  ['User', '', row => row.user_name],
  ['Statement', 'wide', row => createStatementText({ id: row.query_id, text: row.query })],
  ['Result', '', describeStoredResult],
  ['Elapsed', 'number', row => formatDuration(row.elapsed_ms)],
  ['CPU', 'number', row => row.cpu_ms === undefined ? '' : formatDuration(row.cpu_ms)],
]);

const createAuditTable = rows => createTable(rows, 'No event matches.', [
  ['Time', 'muted', row => formatTimestamp(row.occurred_at)],
  ['User', '', row => row.user_name ?? '(unknown)'],
  ['Client', 'muted', row => row.client_address],
  ['Category', '', row => row.category],
  ['Action', '', row => row.action],
  ['Statement', 'wide', row => row.query ?? ''],
  ['Outcome', '', row => createElement('span', row.sqlstate ? 'red' : 'green', `${row.outcome} ${row.sqlstate ?? ''}`)],
]);

function connectSearch(sectionId, createResults) {
  const [form, content, navigation] = ['form', '.content', 'nav'].map(part => document.querySelector(`#${sectionId} ${part}`));
  let requestCount = 0;

  async function showPage(pageIndex) {
    const requestNumber = ++requestCount;
    const parameters = new URLSearchParams([...new FormData(form), ['page', pageIndex]]);
    const [results, buttons] = await sendRequest(`${sectionId}?${parameters}`).then(
      page => [createResults(page.rows), createPageButtons(page, showPage)],
      error => [createElement('p', 'red', error.message), []]);
    if (requestNumber === requestCount) {
      updateContent(content, results);
      updateContent(navigation, ...buttons);
    }
  }

  form.addEventListener('submit', event => {
    event.preventDefault();
    showPage(0);
  });
  form.querySelectorAll('select').forEach(select => select.addEventListener('change', () => showPage(0)));
  showPage(0);
}

connectSearch('history', createStatementTable);
connectSearch('audit', createAuditTable);
