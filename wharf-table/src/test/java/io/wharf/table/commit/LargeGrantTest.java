package io.wharf.table.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.schema.Privilege;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.Role;
import io.wharf.table.model.Securable;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An open bug: see journal/bugs/catalog-changes-fill-log-history.md. */
class LargeGrantTest {
  private static final int GRANTEE_COUNT = 1000;

  /** Counts its traversals. Applying a grant makes one for each grantee. */
  private static final class CountedPrivileges extends AbstractSet<Privilege> {
    private int traversalCount;

    @Override
    public Iterator<Privilege> iterator() {
      traversalCount++;
      return Set.of(Privilege.SELECT).iterator();
    }

    @Override
    public int size() {
      return 1;
    }
  }

  /** The inner assertion is expected to fail. A fix must remove the outer one. */
  @Test
  void commitThreadStillVisitsEveryGrantee() throws IOException {
    TestNode node = TestNode.create(2);
    CountedPrivileges privileges = new CountedPrivileges();
    Change grant =
        new Change.Grant(
            Securable.ofTable(TestNode.TABLE_ID),
            Collections.nCopies(GRANTEE_COUNT, Role.PUBLIC),
            privileges,
            /* isGranted= */ true);
    Submission submission = new Submission(node.prepareChanges(grant), false, null);
    node.validator.prepare(submission);
    privileges.traversalCount = 0;

    node.committer.commit(List.of(submission));

    assertThat(submission.getOutcome()).isInstanceOf(CommitOutcome.Committed.class);
    assertThatThrownBy(() -> assertThat(privileges.traversalCount).isLessThan(GRANTEE_COUNT))
        .isInstanceOf(AssertionError.class);
  }
}
