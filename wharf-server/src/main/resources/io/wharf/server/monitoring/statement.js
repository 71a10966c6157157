// The dialog of the statement that the URL's fragment names.

import { createElement, createTable, updateContent } from './elements.js';
import { formatCount, formatDuration } from './format.js';
import { describeOpposingWrites, describeProgress, describeResult } from './panels.js';
import { sendRequest } from './requests.js';

const dialog = document.querySelector('dialog');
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
    query.phase === 'ENDED' ? describeResult(query) : query.phase.toLowerCase(), describeOpposingWrites(query));
  updateContent(getPart('text'), query.text);
  updateContent(getPart('stages'), createStageTable(query.stages));
  getPart('cancel').disabled = query.phase === 'ENDED';
}

export async function refreshStatement() {
  const id = getSelectedId();
  if (id === undefined) {
    return;
  }
  try {
    const query = await sendRequest(`statements/${id}`);
    if (id === getSelectedId()) {
      renderStatement(query);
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
  ['summary', 'text', 'stages', 'error'].forEach(name => getPart(name).replaceChildren());
  getPart('title').textContent = `Statement ${id}`;
  dialog.showModal();
  refreshStatement();
}

function signalSession(action) {
  sendRequest(`statements/${getSelectedId()}/${action}`, 'POST')
    .then(refreshStatement, error => getPart('error').replaceChildren(error.message));
}

getPart('cancel').addEventListener('click', () => signalSession('cancel'));
getPart('terminate').addEventListener('click', () => {
  if (confirm('End this session, and roll back its transaction?')) {
    signalSession('terminate');
  }
});
// The close event is queued, so another statement may have been opened meanwhile.
dialog.addEventListener('close', () => dialog.open || location.replace('#closed'));
addEventListener('hashchange', showSelectedStatement);
showSelectedStatement();
