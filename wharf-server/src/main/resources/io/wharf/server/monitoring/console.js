// Polls the coordinator, and redraws the page from each reply.

import { createChart, createLinearScale, createLogarithmicScale } from './chart.js';
import { createPageButtons, updateContent } from './elements.js';
import { formatCount, formatDuration, formatTime } from './format.js';
import './history.js';
import {
  createConflictPanel, createErasurePanel, createHistoryPanel, createNodePanel, createRunningPanel, createTablePanel,
} from './panels.js';
import { sendRequest } from './requests.js';
import { refreshStatement } from './statement.js';

const POLL_INTERVAL_MILLIS = 1000;
// A healthy coordinator waits one second for a node that does not answer.
const STALE_REPLY_MILLIS = 2000;
const MAX_POINT_COUNT = 150;
// The last points are fetched again, because a coordinator's share of them may have been late.
const REFETCHED_POINT_COUNT = 3;

const pauseButton = document.getElementById('pause');
let isPaused = false;
let points = [];
let requestCount = 0;
let updateMillis = Date.now();
const pageIndexes = {};

const getContent = sectionId => document.querySelector(`#${sectionId} .content`);

async function fetchState() {
  const afterMillis = points.at(-REFETCHED_POINT_COUNT - 1)?.startMillis ?? 0;
  const state = await sendRequest(`state?${new URLSearchParams({ after: afterMillis, ...pageIndexes })}`);
  points = [...points.filter(point => point.startMillis <= afterMillis), ...state.points].slice(-MAX_POINT_COUNT);
  return state;
}

function renderChart(sectionId, createScale, formatValue, seriesList) {
  const content = getContent(sectionId);
  content.replaceChildren(...createChart(points, content.clientWidth, createScale, formatValue, seriesList));
}

function renderPanel(sectionId, createPanel, page) {
  updateContent(getContent(sectionId), createPanel(page.rows));
  updateContent(document.querySelector(`#${sectionId} nav`), ...createPageButtons(page, pageIndex => {
    pageIndexes[sectionId] = pageIndex;
    refreshPage();
  }));
}

function renderState(state) {
  const getRate = count => 1000 * count / state.intervalMillis;
  renderChart('latency', createLogarithmicScale, formatDuration, [
    { label: 'p50', color: 'blue', getValue: point => point.p50Millis },
    { label: 'p99', color: 'amber', getValue: point => point.p99Millis },
  ]);
  renderChart('throughput', createLinearScale, formatCount, [
    { label: 'SELECT', color: 'blue', getValue: point => getRate(point.selectCount) },
  ]);
  renderChart('commits', createLinearScale, formatCount, [
    { label: 'commits', color: 'green', getValue: point => getRate(point.commitCount) },
    { label: 'conflicts', color: 'red', getValue: point => getRate(point.conflictCount) },
  ]);
  renderPanel('running', createRunningPanel, state.running);
  renderPanel('tables', createTablePanel, state.tables);
  renderPanel('nodes', createNodePanel, state.nodes);
  renderPanel('slow', createHistoryPanel, state.slow);
  renderPanel('recent', createHistoryPanel, state.recent);
  renderPanel('conflicts', createConflictPanel, state.conflicts);
  renderPanel('erasures', createErasurePanel, state.erasures);
  document.getElementById('running-count').textContent = `(${state.running.totalCount})`;
  document.getElementById('user').textContent = `Signed in as ${state.user}${state.seesAllUsers ? '' : ': your statements only'}`;
  document.getElementById('summary').textContent =
    `version ${state.sequence} · ${state.reachableNodeCount} of ${state.nodes.totalCount - state.drainedNodeCount} nodes reachable`
    + (state.drainedNodeCount === 0 ? '' : `, ${state.drainedNodeCount} drained`);
}

function renderConnection(text, hasFailed) {
  const connection = document.getElementById('connection');
  connection.textContent = text;
  connection.classList.toggle('failed', hasFailed);
}

/** Returns null if the page shows the whole cluster. */
function findWarning(state) {
  if (state.problem !== null) {
    return `Not ready: ${state.problem}`;
  }
  return state.missingCoordinators.length > 0
    ? `Statements and charts lack ${state.missingCoordinators.join(', ')}: no reply`
    : null;
}

function renderStale(text) {
  renderConnection(text, true);
  document.body.classList.add('stale');
}

const renderPaused = () => renderStale(`Paused: showing ${formatTime(updateMillis)}`);

async function refreshPage() {
  const requestNumber = ++requestCount;
  const timer = setTimeout(() => renderStale(`No reply from the coordinator since ${formatTime(updateMillis)}`), STALE_REPLY_MILLIS);
  try {
    const [state] = await Promise.all([fetchState(), refreshStatement()]);
    if (requestNumber === requestCount) {
      updateMillis = Date.now();
      renderState(state);
      const warning = findWarning(state);
      renderConnection(warning ?? `Updated ${formatTime(updateMillis)}`, warning !== null);
      document.body.classList.remove('stale');
    }
  } catch (error) {
    renderStale(`No reply from the coordinator (${error.message})`);
  }
  clearTimeout(timer);
  if (isPaused) {
    renderPaused();
  }
}

pauseButton.addEventListener('click', () => {
  isPaused = !isPaused;
  pauseButton.setAttribute('aria-pressed', isPaused);
  requestCount++; // Discards the reply that is in flight.
  renderPaused();
});

while (true) {
  if (isPaused || document.hidden) {
    renderPaused();
  } else {
    await refreshPage();
  }
  await new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MILLIS));
}
