// The tables of the console, built from the records of ConsoleState.java.

import { createBar, createElement, createTable } from './elements.js';
import { formatBytes, formatCount, formatDateTime, formatDuration, formatPercent } from './format.js';

export function createStatementText(query) {
  const link = createElement('a', '', createElement('code', '', query.text));
  link.href = `#statement-${query.id}`;
  return link;
}

function createStages(stages) {
  const currentPlan = stages.filter(stage => stage.planNumber === stages.at(-1).planNumber);
  return currentPlan.length === 0 ? '' : createElement('div', 'stages', ...currentPlan.map(stage =>
    createElement('div', stage.taskCount === 0 ? 'stage muted' : 'stage',
      stage.description,
      createElement('span', 'muted', stage.taskCount === 0 ? '' : ` ${stage.finishedTaskCount}/${stage.taskCount}`),
      createBar(stage.progress, stage.progress === 1 ? 'green' : 'blue'))));
}

const MAX_OPPOSING_WRITE_COUNT = 10;

function describeCause({ phase, conflictMessage, blockedMillis, opposingWrites }) {
  const [write] = opposingWrites;
  const owner = write === undefined ? 'an unrecorded statement' : `${write.user} (pid ${write.processId})`;
  if (conflictMessage !== null) {
    return conflictMessage.replace(/^.*?, which /, () => `Lost to ${owner}, which `);
  }
  if (phase !== 'BLOCKED') {
    return `Waited ${formatDuration(blockedMillis)} for a reservation of ${owner}`;
  }
  const isIdle = write !== undefined && !opposingWrites.some(other => other.running);
  return `Waits for a reservation of ${owner}${isIdle ? ', whose transaction is still open after' : ''}`;
}

/** Names the transaction whose reservation the query waits or has waited for, or that won its conflict. */
export function describeOpposingWrites(query) {
  const { phase, conflictMessage, blockedMillis, opposingWrites, lostWrites } = query;
  if (phase !== 'BLOCKED' && conflictMessage === null && blockedMillis === null) {
    return '';
  }
  return createElement('div', '',
    lostWrites.length === 0 ? '' : createElement('div', 'lost', createElement('span', 'muted', 'Rolled back'), ...lostWrites.map(createStatementText)),
    createElement('div', 'cause', createElement('span', 'amber', describeCause(query)), ...opposingWrites.map(createStatementText),
      opposingWrites.length < MAX_OPPOSING_WRITE_COUNT ? '' : createElement('span', 'muted', `Only its ${MAX_OPPOSING_WRITE_COUNT} longest writes are shown.`)));
}

export const describeProgress = ({ progress }) => progress === null ? '' : [formatPercent(progress), createBar(progress, 'blue')];

export function describeResult({ sqlState, rolledBack }) {
  if (rolledBack) {
    return createElement('span', 'amber', 'rolled back');
  }
  return createElement('span', sqlState ? 'red' : 'green', sqlState ?? 'ok');
}

/** The cause of a conflict has its own description. */
export const describeError = ({ errorMessage, conflictMessage }) =>
  errorMessage === null || conflictMessage !== null ? '' : createElement('div', 'red', errorMessage);

export const createRunningPanel = queries => createTable(queries, 'No statement is running.', [
  ['pid', 'muted', query => query.processId],
  ['User', '', query => query.user],
  ['Statement and stages', 'wide', query => [createStatementText(query), createStages(query.stages), describeOpposingWrites(query)]],
  ['Phase', '', query => query.phase.toLowerCase()],
  ['Progress', '', describeProgress],
  ['Elapsed', 'number', query => formatDuration(query.elapsedMillis)],
  ['Slowest worker', 'muted', query => query.slowestWorker ?? ''],
]);

export const createHistoryPanel = queries => createTable(queries, 'None.', [
  ['Ended', 'muted', query => formatDateTime(query.endMillis)],
  ['User', '', query => query.user],
  ['Statement', 'wide', query => [createStatementText(query), describeError(query), describeOpposingWrites(query)]],
  ['Result', '', describeResult],
  ['Elapsed', 'number', query => formatDuration(query.elapsedMillis)],
]);

export const createConflictPanel = queries => createTable(queries, 'None.', [
  ['Failed', 'muted', query => formatDateTime(query.endMillis)],
  ['User', '', query => query.user],
  ['Statement and cause', 'wide', query => [createStatementText(query), describeOpposingWrites(query)]],
]);

function describeDeletedRows(table) {
  const fraction = table.deletedRowCount / Math.max(1, table.liveRowCount + table.deletedRowCount);
  return [`${formatCount(table.deletedRowCount)} `, createElement('span', 'muted', formatPercent(fraction)), createBar(fraction, 'amber')];
}

function formatTableName({ schemaName, tableName }) {
  if (schemaName === null) {
    return `${tableName} (dropped)`;
  }
  return schemaName === 'public' ? tableName : `${schemaName}.${tableName}`;
}

function describeDeadline({ deadlineMillis, purgeMillis }) {
  if (deadlineMillis === null) {
    return '';
  }
  const text = formatDateTime(deadlineMillis);
  return purgeMillis === null && deadlineMillis < Date.now() ? createElement('span', 'red', `${text}, overdue`) : text;
}

export const createErasurePanel = batches => createTable(batches, 'No erasures.', [
  ['Table', '', formatTableName],
  ['Keys', 'number', batch => formatCount(batch.keyCount)],
  ['State', '', batch => createElement('span', batch.purgeMillis === null ? 'amber' : 'green', batch.state)],
  ['Waits for', 'wide', batch => batch.awaitedStep],
  ['First erased', 'muted', batch => formatDateTime(batch.firstMillis)],
  ['Deadline', '', describeDeadline],
  ['Purged', 'muted', batch => batch.purgeMillis === null ? '' : formatDateTime(batch.purgeMillis)],
]);

export const createTablePanel = tables => createTable(tables, 'No tables.', [
  ['Table', 'wide', formatTableName],
  ['Rows', 'number', table => formatCount(table.liveRowCount)],
  ['Deleted rows', '', describeDeletedRows],
  ['Size', 'number', table => formatBytes(table.byteSize)],
  ['Files', 'number', table => formatCount(table.fileCount)],
  ['Dirty', 'number', table => formatCount(table.dirtyFileCount)],
  ['Due', 'number', table => formatCount(table.dueFileCount)],
  ['Rewrites', 'number', table => formatCount(table.compactionCount)],
  ['Last', 'muted', table => table.lastCompactionMillis === null ? '' : formatDateTime(table.lastCompactionMillis)],
]);

const createUsageColumn = (title, formatValue, getUsed, getLimit) => [title, '', ({ report }) => report === null ? '' : [
  formatValue(getUsed(report)),
  createElement('span', 'muted', ` / ${formatValue(getLimit(report))}`),
  createBar(getUsed(report) / getLimit(report), 'blue'),
]];

function describeRole(node) {
  if (!node.reachable) {
    return [`${node.role}, `, node.hasDrained ? 'drained' : createElement('span', 'red', 'unreachable')];
  }
  return node.report?.draining ? [`${node.role}, `, createElement('span', 'amber', 'draining')] : node.role;
}

export const createNodePanel = nodes => createTable(nodes, 'No nodes.', [
  ['Address', '', node => [createElement('span', node.reachable ? 'green' : node.hasDrained ? 'muted' : 'red', '● '), node.address]],
  ['Role', 'muted', describeRole],
  createUsageColumn('Busy cores', cores => `${Number(cores.toFixed(1))}`, report => report.cpu.busyCores, report => report.threadCount),
  createUsageColumn('Heap after GC', formatBytes, report => report.heap.afterCollectionBytes, report => report.heap.maxBytes),
  createUsageColumn('Cache', formatBytes, report => report.usage.cacheBytes, report => report.cacheLimitBytes),
  ['Tasks', 'number', ({ report }) => report?.usage.taskCount ?? ''],
]);
