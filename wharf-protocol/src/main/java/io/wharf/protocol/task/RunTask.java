package io.wharf.protocol.task;

import io.wharf.exec.scan.RowRange;
import io.wharf.rpc.Encoded;
import io.wharf.rpc.Request;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task attempt.
 *
 * @param bucketCount the buckets of each output exchange that is not a broadcast
 * @param inlineBytes the most output that the reply carries for one exchange
 * @param files by {@link PlanNode.Scan#getFileListId}
 * @param rowRanges by file id, for the files of the partitioned scan that it reads only in part
 * @param tableBuckets its buckets of the fragment's bucketed scans; empty if it has all
 * @param inputs by exchange id
 * @param keySets serialized, by filter id
 * @param keySetObjectNames the key sets that are in the store, by filter id
 * @param fileImport the share of a distributed ExternalInput; null if the fragment has none
 */
public record RunTask(
    StatementContext statement,
    int attemptNumber,
    Encoded<Fragment> encodedFragment,
    int taskIndex,
    int taskCount,
    int bucketCount,
    int inlineBytes,
    Map<Integer, FileList> files,
    Map<Long, RowRange> rowRanges,
    List<Integer> tableBuckets,
    Map<Integer, ExchangePages> inputs,
    PushTargets pushTargets,
    Map<Integer, byte[]> keySets,
    Map<Integer, String> keySetObjectNames,
    @Nullable FileImport fileImport)
    implements Request<TaskReply> {
  public Fragment fragment() {
    return encodedFragment.getValue(Fragment.class);
  }

  /** Returns the request of another attempt of the same stage, which reads only whole files. */
  public RunTask withMember(RunTaskGroup.Member member) {
    Map<Integer, ExchangePages> allInputs = new HashMap<>(inputs);
    allInputs.putAll(member.inputs());
    Map<Integer, FileList> allFiles = new HashMap<>(files);
    allFiles.putAll(member.files());
    return new RunTask(
        statement,
        member.attemptNumber(),
        encodedFragment,
        member.taskIndex(),
        taskCount,
        bucketCount,
        inlineBytes,
        allFiles,
        Map.of(),
        member.tableBuckets(),
        allInputs,
        member.pushTargets(),
        keySets,
        keySetObjectNames,
        fileImport);
  }

  /** Returns this request with no limit on the output that the reply carries. */
  public RunTask withInlineOutput() {
    return new RunTask(
        statement,
        attemptNumber,
        encodedFragment,
        taskIndex,
        taskCount,
        bucketCount,
        Integer.MAX_VALUE,
        files,
        rowRanges,
        tableBuckets,
        inputs,
        pushTargets,
        keySets,
        keySetObjectNames,
        fileImport);
  }

  public AttemptId getAttemptId() {
    return new AttemptId(statement.statementId(), attemptNumber);
  }
}
