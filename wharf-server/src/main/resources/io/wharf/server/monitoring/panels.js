// The tables of the console, built from the records of ConsoleState.java.

import { createBar, createElement, createTable } from './elements.js';
import { formatBytes, formatCount, formatDuration, formatPercent, formatTime } from './format.js';

function createStatementText(query) {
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

/** Names the transaction whose reservation the query waits for, or that won its conflict. */
const MAX_OPPOSING_WRITE_COUNT = 10;

export function describeOpposingWrites({ phase, conflictMessage, opposingWrites }) {
  if (phase !== 'BLOCKED' && conflictMessage === null) {
    return '';
  }
  const [write] = opposingWrites;
  const owner = write === undefined ? 'an unrecorded statement' : `${write.user} (pid ${write.processId})`;
  const isIdle = write !== undefined && !opposingWrites.some(other => other.running);
  const cause = conflictMessage?.replace(/^.*?, which /, () => `Lost to ${owner}, which `)
    ?? `Waits for a reservation of ${owner}${isIdle ? ', whose transaction is still open after' : ''}`;
  return createElement('div', 'cause', createElement('span', 'amber', cause), ...opposingWrites.map(createStatementText),
    opposingWrites.length < MAX_OPPOSING_WRITE_COUNT ? '' : createElement('span', 'muted', `Only its ${MAX_OPPOSING_WRITE_COUNT} longest writes are shown.`));
}

export const describeProgress = ({ progress }) => progress === null ? '' : [formatPercent(progress), createBar(progress, 'blue')];

export const describeResult = query => createElement('span', query.sqlState === null ? 'green' : 'red', query.sqlState ?? 'ok');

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
  ['Ended', 'muted', query => formatTime(query.endMillis)],
  ['User', '', query => query.user],
  ['Statement', 'wide', createStatementText],
  ['Result', '', describeResult],
  ['Elapsed', 'number', query => formatDuration(query.elapsedMillis)],
]);

export const createConflictPanel = queries => createTable(queries, 'None.', [
  ['Failed', 'muted', query => formatTime(query.endMillis)],
  ['User', '', query => query.user],
  ['Statement and cause', 'wide', query => [createStatementText(query), describeOpposingWrites(query)]],
]);

function describeDeletedRows(table) {
  const fraction = table.deletedRowCount / Math.max(1, table.liveRowCount + table.deletedRowCount);
  return [`${formatCount(table.deletedRowCount)} `, createElement('span', 'muted', formatPercent(fraction)), createBar(fraction, 'amber')];
}

export const createTablePanel = tables => createTable(tables, 'No tables.', [
  ['Table', 'wide', table => table.schemaName === 'public' ? table.tableName : `${table.schemaName}.${table.tableName}`],
  ['Rows', 'number', table => formatCount(table.liveRowCount)],
  ['Deleted rows', '', describeDeletedRows],
  ['Size', 'number', table => formatBytes(table.byteSize)],
  ['Files', 'number', table => formatCount(table.fileCount)],
  ['Dirty', 'number', table => formatCount(table.dirtyFileCount)],
  ['Due', 'number', table => formatCount(table.dueFileCount)],
  ['Rewrites', 'number', table => formatCount(table.compactionCount)],
  ['Last', 'muted', table => table.lastCompactionMillis === null ? '' : formatTime(table.lastCompactionMillis)],
]);

const createUsageColumn = (title, formatValue, getUsed, getLimit) => [title, '', ({ report }) => report === null ? '' : [
  formatValue(getUsed(report)),
  createElement('span', 'muted', ` / ${formatValue(getLimit(report))}`),
  createBar(getUsed(report) / getLimit(report), 'blue'),
]];

function describeRole(node) {
  if (!node.reachable) {
    return [`${node.role}, `, createElement('span', 'red', 'unreachable')];
  }
  return node.report?.draining ? [`${node.role}, `, createElement('span', 'amber', 'draining')] : node.role;
}

export const createNodePanel = nodes => createTable(nodes, 'No nodes.', [
  ['Address', '', node => [createElement('span', node.reachable ? 'green' : 'red', '● '), node.address]],
  ['Role', 'muted', describeRole],
  createUsageColumn('Busy cores', cores => `${Number(cores.toFixed(1))}`, report => report.cpu.busyCores, report => report.threadCount),
  createUsageColumn('Heap after GC', formatBytes, report => report.heap.afterCollectionBytes, report => report.heap.maxBytes),
  createUsageColumn('Cache', formatBytes, report => report.usage.cacheBytes, report => report.cacheLimitBytes),
  ['Tasks', 'number', ({ report }) => report?.usage.taskCount ?? ''],
]);
