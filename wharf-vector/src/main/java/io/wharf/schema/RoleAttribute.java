package io.wharf.schema;

/**
 * An option of a role that is on or off, and that its members do not inherit. The names are stored.
 */
public enum RoleAttribute {
  /** No row policy applies to the role. */
  BYPASSRLS,

  /** The role may create roles, and alter or drop those on which it has the admin option. */
  CREATEROLE,

  /** The directory checks the role's password, and decides its membership in the mapped roles. */
  LDAP
}
