// Tests node-postgres against the server that the PG* variables name.
const assert = require('node:assert/strict');
const { Pool } = require('pg');

async function runTest() {
  const pool = new Pool();
  await pool.query('CREATE TABLE node_rows (id int, name text, sent_at timestamptz)');
  const sentAt = new Date('2026-03-01T12:00:00.123Z');
  await Promise.all([1, 2, 3].map((id) =>
    pool.query({ name: 'insert', text: 'INSERT INTO node_rows VALUES ($1, $2, $3)', values: [id, `n,"${id}`, sentAt] })));

  const deleted = await pool.query('DELETE FROM node_rows WHERE id = ANY($1) RETURNING *', [[2, 9]]);
  assert.deepEqual(deleted.rows, [{ id: 2, name: 'n,"2', sent_at: sentAt }]);
  const names = await pool.query('SELECT array_agg(name ORDER BY id DESC) AS names FROM node_rows');
  assert.deepEqual(names.rows, [{ names: ['n,"3', 'n,"1'] }]);
  await assert.rejects(pool.query('SELECT * FROM missing'), { code: '42P01' });
  await pool.end();
}

runTest();
