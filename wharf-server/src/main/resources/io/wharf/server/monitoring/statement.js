// The dialog of the statement that the URL's fragment names.

import { createElement, createTable, updateContent } from './elements.js';
import { formatBytes, formatCount, formatDateTime, formatDuration } from './format.js';
import { describeStoredResult, formatTimestamp } from './history.js';
import { describeError, describeOpposingWrites, describeProgress, describeResult } from './panels.js';
import { sendRequest } from './requests.js';

const dialog = document.querySelector('dialog');
const MAX_QUOTED_LENGTH = 200;
// The id of the statement that is shown from the stored history, where it no longer changes.
let storedId;
const getPart = name => document.getElementById(`dialog-${name}`);
const getSelectedId = () => location.hash.match(/^#statement-(\d+)$/)?.[1];

const createStageTable = stages => createTable(stages, 'No plan is shown: none has run for 100 ms, or you may not see it.', [
  ['Plan', 'muted', stage => stage.planNumber],
  ['Stage', 'muted', stage => stage.stageId],
  ['Operators', 'wide', stage => createElement('pre', '', stage.plan || stage.description)],
  ['Progress', '', describeProgress],
  ['Tasks', 'number', stage => `${stage.finishedTaskCount}/${stage.taskCount}`],
  ['Scanned', 'number', stage => formatCount(stage.scannedRowCount)],
  ['Slowest task', 'muted', stage => stage.slowestNode === null ? '' : `${formatDuration(stage.slowestNanos / 1e6)} on ${stage.slowestNode}`],
]);

function renderStatement(query) {
  updateContent(getPart('summary'), `${query.user} · pid ${query.processId} · ${formatDuration(query.elapsedMillis)} · `,
    ...query.phase === 'ENDED' ? [`${formatDateTime(query.endMillis)} · `, describeResult(query)] : [query.phase.toLowerCase()],
    describeError(query), describeOpposingWrites(query));
  updateContent(getPart('text'), query.text);
  updateContent(getPart('stages'), createStageTable(query.stages));
  getPart('cancel').disabled = query.phase === 'ENDED';
  getPart('terminate').disabled = false;
}

function renderStoredStatement(row) {
  const details = [
    `From the query history · ${row.client_address}`,
    row.error?.replaceAll('_', ' '),
    row.tables,
    row.queued_ms > 0 && `queued for ${formatDuration(row.queued_ms)}`,
    row.blocked_ms > 0 && `waited ${formatDuration(row.blocked_ms)} for a reservation`,
    row.cpu_ms !== undefined && `${formatDuration(row.cpu_ms)} of CPU · ${formatCount(row.scanned_row_count)} rows scanned · ${formatBytes(row.store_bytes)} from the store`,
  ];
  updateContent(getPart('summary'), `${row.user_name} · pid ${row.pid} · ${formatDuration(row.elapsed_ms)} · ${formatTimestamp(row.ended_at)} · `,
    describeStoredResult(row), createElement('div', 'muted', details.filter(Boolean).join(' · ')));
  updateContent(getPart('text'), row.query);
  updateContent(getPart('stages'), row.plan === undefined
    ? createElement('p', 'muted', 'No plan is shown: the statement took under 1 s, or you may not see it.')
    : createElement('pre', '', row.plan));
  ['cancel', 'terminate'].forEach(name => getPart(name).disabled = true);
}

/** Returns the function that renders the statement. */
async function fetchStatement(id) {
  try {
    const query = await sendRequest(`statements/${id}`);
    return () => renderStatement(query);
  } catch (error) {
    if (error.cause !== 404) {
      throw error;
    }
    const [row] = await sendRequest(`history/${id}`);
    storedId = id;
    if (row === undefined) {
      throw new Error(`No coordinator remembers statement ${id}, and your part of the query history does not have it.`);
    }
    return () => renderStoredStatement(row);
  }
}

export async function refreshStatement() {
  const id = getSelectedId();
  if (id === undefined || id === storedId) {
    return;
  }
  try {
    const render = await fetchStatement(id);
    if (id === getSelectedId()) {
      render();
    }
  } catch (error) {
    updateContent(getPart('summary'), createElement('span', 'red', error.message));
  }
}

function showSelectedStatement() {
  const id = getSelectedId();
  if (id === undefined) {
    dialog.close();
    return;
  }
  storedId = undefined;
  ['summary', 'text', 'stages', 'error', 'result'].forEach(name => getPart(name).replaceChildren());
  getPart('title').textContent = `Statement ${id}`;
  dialog.showModal();
  refreshStatement();
}

/** Shows what `action` returns for the selected statement's path, or its error. */
async function runAction(action) {
  ['error', 'result'].forEach(name => getPart(name).replaceChildren());
  try {
    getPart('result').replaceChildren(await action(`statements/${getSelectedId()}`));
    await refreshStatement();
  } catch (error) {
    getPart('error').replaceChildren(error.message);
  }
}

async function cancelStatement(path) {
  await sendRequest(`${path}/cancel`, 'POST');
  return 'The statement was told to stop.';
}

/** The session may be running another statement than the one that the dialog shows. */
async function endSession(path) {
  const running = await sendRequest(`${path}/running`);
  const names = running.map(({ id, text }) => `statement ${id}: ${text.slice(0, MAX_QUOTED_LENGTH)}`).join('\n');
  if (!confirm(`End this session, and roll back its transaction?${names && `\n\nThis stops its running ${names}`}`)) {
    return '';
  }
  await sendRequest(`${path}/terminate`, 'POST');
  return `The session was ended.${names && ` It was running ${names}`}`;
}

getPart('cancel').addEventListener('click', () => runAction(cancelStatement));
getPart('terminate').addEventListener('click', () => runAction(endSession));
// The close event is queued, so another statement may have been opened meanwhile.
dialog.addEventListener('close', () => dialog.open || location.replace('#closed'));
addEventListener('hashchange', showSelectedStatement);
showSelectedStatement();
