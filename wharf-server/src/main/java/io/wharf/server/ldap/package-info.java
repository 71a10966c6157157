/** Checks passwords and reads group memberships in an LDAP directory, over TLS. */
@NullMarked
package io.wharf.server.ldap;

import org.jspecify.annotations.NullMarked;
