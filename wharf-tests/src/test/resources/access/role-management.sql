-- RowPolicyTest runs each line on Wharf and on PostgreSQL, and compares the results and SQLSTATEs.
CREATE ROLE helpdesk CREATEROLE
CREATE ROLE readers
CREATE ROLE finance
CREATE ROLE chief SUPERUSER
CREATE ROLE trainee IN ROLE helpdesk
GRANT readers TO helpdesk WITH ADMIN OPTION
SELECT rolname::text, rolcreaterole, rolbypassrls FROM pg_roles WHERE rolname IN ('helpdesk', 'readers')
SELECT admin_option FROM pg_auth_members m JOIN pg_roles r ON r.oid = m.roleid WHERE r.rolname = 'readers'

SET ROLE helpdesk
CREATE USER newcomer PASSWORD 'first' IN ROLE readers
CREATE USER accountant IN ROLE finance
CREATE USER intruder SUPERUSER
CREATE USER intruder BYPASSRLS
CREATE USER intruder IN ROLE pg_monitor
CREATE ROLE deputy CREATEROLE NOSUPERUSER NOBYPASSRLS
ALTER USER newcomer PASSWORD 'second' CONNECTION LIMIT 3
ALTER USER newcomer SET statement_timeout = '5s'
ALTER USER newcomer SUPERUSER
ALTER USER newcomer BYPASSRLS
ALTER ROLE helpdesk SUPERUSER
ALTER ROLE helpdesk BYPASSRLS
ALTER ROLE finance LOGIN
ALTER ROLE finance SET statement_timeout = '5s'
ALTER ROLE chief PASSWORD 'taken'
GRANT finance TO newcomer
GRANT chief TO helpdesk
GRANT wharf TO helpdesk
REVOKE readers FROM newcomer
GRANT readers TO deputy WITH ADMIN OPTION
REVOKE ADMIN OPTION FOR readers FROM deputy
SELECT pg_has_role('deputy', 'readers', 'USAGE'), pg_has_role('helpdesk', 'newcomer', 'USAGE')
DROP ROLE finance
DROP ROLE chief

-- The attribute is not inherited, but the admin option is.
SET ROLE trainee
CREATE ROLE intruder
DROP ROLE newcomer
GRANT readers TO finance
REVOKE readers FROM finance
SET ROLE deputy
GRANT readers TO newcomer
DROP ROLE newcomer

-- A role that a superuser has promoted is beyond its creator.
RESET ROLE
ALTER ROLE deputy SUPERUSER
SET ROLE helpdesk
ALTER ROLE deputy PASSWORD 'taken'
DROP ROLE newcomer
RESET ROLE
ALTER ROLE helpdesk NOCREATEROLE
SET ROLE helpdesk
CREATE ROLE intruder
RESET ROLE
