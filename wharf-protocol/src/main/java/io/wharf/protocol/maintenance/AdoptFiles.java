package io.wharf.protocol.maintenance;

import io.wharf.exec.adopt.AdoptionResult;
import io.wharf.exec.adopt.SourceFile;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Request;
import io.wharf.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Describes other writers' files as data files of {@code table}.
 *
 * @param sources without their deletes, since thousands of delete files can apply to each of them
 * @param deleteMasks for each source, the bit set of the {@code deletes} that apply to it
 */
public record AdoptFiles(
    StatementContext statement,
    int attemptNumber,
    TableDefinition table,
    List<SourceFile> sources,
    List<SourceFile.Deletes> deletes,
    List<byte[]> deleteMasks)
    implements Request<AdoptionResult> {
  /** Creates a first attempt's request, which names each delete file of {@code sources} once. */
  public static AdoptFiles create(
      StatementContext statement, TableDefinition table, List<SourceFile> sources) {
    Map<SourceFile.Deletes, Integer> indexes = new LinkedHashMap<>();
    List<byte[]> masks = new ArrayList<>();
    for (SourceFile source : sources) {
      BitSet mask = new BitSet();
      source
          .listDeletes()
          .forEach(file -> mask.set(indexes.computeIfAbsent(file, _ -> indexes.size())));
      masks.add(mask.toByteArray());
    }
    return new AdoptFiles(
        statement,
        0,
        table,
        sources.stream().map(source -> source.withDeletes(List.of())).toList(),
        List.copyOf(indexes.keySet()),
        masks);
  }

  /** Returns the sources with their deletes. */
  public List<SourceFile> listSources() {
    return IntStream.range(0, sources.size())
        .mapToObj(
            index ->
                sources
                    .get(index)
                    .withDeletes(
                        BitSet.valueOf(deleteMasks.get(index)).stream()
                            .mapToObj(deletes::get)
                            .toList()))
        .toList();
  }
}
