package io.wharf.coordinator.statement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.settings.Settings;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.table.model.DigestBuilder;
import io.wharf.text.TextCodec;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;

/**
 * Identifies the writes of keyed transactions, independently of the catalog. The log stores the
 * digests, so a change to their input refuses the retries of transactions that were committed
 * before it.
 */
final class WriteDigests {
  private static final int HEX_CHUNK_BYTES = 8192;

  private WriteDigests() {}

  /** Returns the digest of a statement's tokens, parameters, role and search path. */
  static String computeStatementDigest(
      SessionContext session, SourceStatement source, List<Expression.Constant> parameters) {
    Settings settings = session.getSettings();
    String role = settings.get(Setting.ROLE);
    DigestBuilder digest = new DigestBuilder();
    digest.addText(computeTextDigest(session.objects(), source));
    digest.addText(
        role.equals(Setting.ROLE.defaultValue()) ? session.user().getRole().name() : role);
    digest.addText(DigestBuilder.computeDigest(settings.searchPath.toArray(String[]::new)));
    parameters.forEach(parameter -> addParameter(parameter, digest));
    return digest.build();
  }

  /** Returns the digest of the values of the settings {@code names}. */
  static String computeSettingsDigest(Settings settings, List<String> names) {
    DigestBuilder digest = new DigestBuilder();
    for (String name : names) {
      String value = BindScope.findSetting(settings, name);
      digest.addText(value == null ? name : name + "=" + value);
    }
    return digest.build();
  }

  /** The text of EXECUTE includes that of its PREPARE. */
  private static String computeTextDigest(SessionObjects objects, SourceStatement source) {
    DigestBuilder digest = new DigestBuilder();
    source.visitTokens(digest::addText);
    Statement outer = source.statement();
    Statement inner = outer instanceof Command.Explain explain ? explain.statement() : outer;
    if (inner instanceof Command.Execute execute) {
      requireNonNull(objects.findPrepared(execute.name())).source().visitTokens(digest::addText);
    }
    return digest.build();
  }

  /** Adds the text form of {@code parameter}, without a copy of a wide value. */
  private static void addParameter(Expression.Constant parameter, DigestBuilder digest) {
    TypeKind kind = parameter.type().kind();
    if (parameter.value() instanceof Value.BytesValue(byte[] bytes)
        && kind != TypeKind.TIMESTAMPTZ_ARRAY) {
      digest.addTextPart((kind == TypeKind.BYTEA ? "=\\x" : "=").getBytes(UTF_8));
      if (kind == TypeKind.BYTEA) {
        for (int start = 0; start < bytes.length; start += HEX_CHUNK_BYTES) {
          int end = Math.min(bytes.length, start + HEX_CHUNK_BYTES);
          digest.addTextPart(HexFormat.of().formatHex(bytes, start, end).getBytes(UTF_8));
        }
      } else {
        digest.addTextPart(bytes);
      }
      digest.addText("");
    } else {
      digest.addText(
          parameter.value().isNull()
              ? ""
              : "=" + new TextCodec(ZoneOffset.UTC).format(parameter.type(), parameter.value()));
    }
  }
}
