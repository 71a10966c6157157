/**
 * The ends of DML and maintenance plans: data files, deletion vectors and rewrites.
 *
 * <p>Every writer creates objects under fresh random names and returns their descriptors. Nothing
 * is visible until a commit names it, so a failed or repeated attempt leaves only garbage.
 */
@NullMarked
package io.wharf.exec.write;

import org.jspecify.annotations.NullMarked;
