package io.wharf.exec.adopt;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.write.WriteContext;
import io.wharf.schema.Field;
import io.wharf.schema.NameMapping;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.RangeReader;
import io.wharf.storage.file.Adoption;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.parquet.ParquetColumn;
import io.wharf.storage.parquet.ParquetFooter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes the {@link Adoption.Verification} of a file that a table already has. */
public final class StatisticsVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatisticsVerifier.class);

  private StatisticsVerifier() {}

  /** Returns {@code file} with the outcome, and with its footer's statistics if they are right. */
  public static DataFile verifyFile(TableDefinition table, DataFile file, WriteContext context) {
    Adoption adoption = requireNonNull(file.adoption());
    RangeReader input = RangeReader.of(context.store(), file.objectName(), file.byteSize());
    ParquetFooter footer = ParquetFooter.read(input, adoption.widenedColumnIndexes(), true);
    // Dropped columns are included, since time travel reads them.
    List<ParquetColumn> columns =
        IntStream.range(0, adoption.fieldIds().size())
            .filter(index -> adoption.fieldIds().get(index) != NameMapping.NO_FIELD)
            .mapToObj(footer.getColumns()::get)
            .filter(ParquetColumn::isSupported)
            .toList();
    Adoption.Verification icebergOutcome = FooterChecker.verifyForIceberg(footer, columns);
    if (file.hasTrustedStatistics()) {
      return file.withVerification(adoption.verification(), icebergOutcome, file.statistics());
    }
    try {
      new ContentVerifier(context.executor(), context.task())
          .verifyColumns(
              input,
              footer,
              columns,
              PartitionCheck.createChecks(
                  table, file.getPartitionKey(), footer, adoption.fieldIds()));
    } catch (CompletionException e) {
      WharfException failure = WharfException.from(e);
      if (failure.getSqlState() != SqlState.DATA_CORRUPTED
          && !failure.getSqlState().getCode().startsWith("22")) {
        throw failure;
      }
      LOGGER.warn(
          "every scan of table {} reads adopted file {}, whose check failed: {}",
          table.name(),
          file.objectName(),
          failure.getMessage());
      return file.withVerification(
          Adoption.Verification.FAILED, Adoption.Verification.PENDING, file.statistics());
    }
    List<ColumnStatistics> statistics = new ArrayList<>();
    for (Field field : table.fields()) {
      ParquetColumn column = Adoption.findColumn(adoption, footer, field.id());
      statistics.add(
          ParquetFooter.truncateBounds(
              field.type(),
              column == null
                  ? ColumnStatistics.ofConstant(
                      field.id(), file.getConstant(field), file.rowCount())
                  : footer.computeStatistics(column, field.id())));
    }
    return file.withVerification(Adoption.Verification.PASSED, icebergOutcome, statistics);
  }
}
