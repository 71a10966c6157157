package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableProperty;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.binder.KeyOrigins.ColumnOrigins;
import io.wharf.sql.parser.Parser;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Decides which erase domain a table joins. It only edits the definition: the commit of the
 * transaction applies the domain's erasures to the rows.
 */
final class MembershipBinder {
  private final Catalog catalog;

  MembershipBinder(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Sets {@code options}, and {@code erase_domain} after the {@code erase_key} that it needs. */
  void setOptions(TableDefinitionBuilder builder, Map<String, String> options) {
    options.forEach(
        (name, value) -> {
          if (!name.equals(EraseDomains.OPTION)) {
            builder.setOption(name, value);
          }
        });
    String domainName = options.get(EraseDomains.OPTION);
    if (domainName == null) {
      return;
    }
    if (!domainName.isEmpty()) {
      joinDomain(builder, DomainBinder.resolveDomain(parseDomainName(domainName), catalog), false);
    } else if (EraseDomains.isMember(builder.build())) {
      throw createChangeError(builder.build());
    } else {
      builder.putProperties(CopiedKeys.DECLINED);
    }
  }

  /** As in the other options, a name is folded to lower case unless it is quoted. */
  private static String parseDomainName(String text) {
    try {
      QualifiedName name = Parser.parseName(text);
      return name.schemaName() == null ? name.name() : text;
    } catch (WharfException e) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value \"%s\" for table option \"erase_domain\": %s"
              .formatted(text, e.getMessage()),
          e);
    }
  }

  /**
   * Sets the options of a table with the columns of {@code source}, and with its sets if {@code
   * copiesKeys}.
   */
  void setLikeOptions(
      TableDefinitionBuilder builder,
      Map<String, String> options,
      TableDefinition source,
      boolean copiesKeys) {
    // LIKE copies no row, and a temporary table's record describes only its rows.
    setCopyOptions(
        builder,
        options,
        DomainBinder.findDomainOf(source, catalog) == null
                || TableDefinition.isTemporarySchema(builder.build().schemaName())
            ? ColumnOrigins.NONE
            : new ColumnOrigins(
                Map.of(
                    builder.resolveField(EraseBinder.requireEraseKey(source).name()).id(),
                    Set.of(EraseDomains.getDomainName(source))),
                CopiedKeys.getDeadlineDays(source)));
    TableDefinition table = builder.build();
    if (copiesKeys && EraseDomains.isMember(table) && EraseDomains.isMember(source)) {
      joinDomain(builder, source, EraseDomains.isCopy(table));
    } else if (copiesKeys
        && CopiedKeys.isDecided(source)
        && !EraseDomains.isMember(source)
        && !EraseDomains.isMember(table)) {
      builder.putProperties(CopiedKeys.DECLINED);
    }
  }

  /** Sets the options of the table that stores {@code query}. */
  void setQueryOptions(
      TableDefinitionBuilder builder, Map<String, String> options, BoundQuery query) {
    setCopyOptions(
        builder,
        options,
        KeyOrigins.findOrigins(
            query.plan(),
            builder.build().fields(),
            NamedValue.getValues(query.columns()),
            Map.of(),
            KeyOrigins.Target.NONE,
            catalog));
  }

  /**
   * An ambiguous table stays undecided, so that a later statement of its transaction can set the
   * options.
   */
  private void setCopyOptions(
      TableDefinitionBuilder builder, Map<String, String> options, ColumnOrigins origins) {
    setOptions(builder, options);
    Map<Integer, Set<String>> originsByFieldId = origins.selectKeyFields();
    if (originsByFieldId.isEmpty() || options.containsKey(EraseDomains.OPTION)) {
      return;
    }
    builder.putProperties(
        CopiedKeys.replaceOrigins(builder.build(), originsByFieldId, origins.deadlineDays()));
    if (!TableDefinition.isTemporarySchema(builder.build().schemaName())) {
      joinIfUnambiguous(builder);
    }
  }

  /**
   * Makes the table a member if its {@link CopiedKeys} name one column with one origin. Other
   * columns may be computed from that domain's keys, as a surrogate key is.
   */
  void joinIfUnambiguous(TableDefinitionBuilder builder) {
    TableDefinition table = builder.build();
    Map<Integer, Set<String>> origins = CopiedKeys.getOrigins(table);
    List<Integer> keyFieldIds =
        origins.keySet().stream()
            .filter(id -> CopiedKeys.hasUnchangedKeys(origins.getOrDefault(id, Set.of())))
            .toList();
    Field key = TableKeys.findEraseKey(table);
    if (key == null && keyFieldIds.size() != 1) {
      return;
    }
    int fieldId = key == null ? keyFieldIds.getFirst() : key.id();
    Set<String> domainNames = origins.getOrDefault(fieldId, Set.of());
    if (domainNames.size() != 1
        || domainNames.contains(KeyOrigins.OTHER)
        || (key == null
            && !origins.values().stream()
                .flatMap(Set::stream)
                .map(CopiedKeys::getDomainName)
                .allMatch(name -> name.equals(KeyOrigins.OTHER) || domainNames.contains(name)))) {
      return;
    }
    builder.setEraseKey(List.of(fieldId));
    TableProperty<Integer> deadline = TableProperty.PURGE_DEADLINE_DAYS;
    int days = CopiedKeys.getDeadlineDays(table);
    if (!table.properties().containsKey(deadline.name()) && days < table.getProperty(deadline)) {
      builder.setOption(deadline.name(), Integer.toString(days));
    }
    // The name of a table with erasures of its own stays protected.
    joinDomain(
        builder,
        DomainBinder.resolveDomain(domainNames.iterator().next(), catalog),
        key == null || !catalog.hasTombstones(TableKeys.getOwnSet(table)));
  }

  /** Adds the domain and the sets of {@code source}, which is a domain or a member. */
  void joinDomain(TableDefinitionBuilder builder, TableDefinition source, boolean isCopy) {
    TableDefinition table = builder.build();
    String domainName = EraseDomains.getDomainName(source);
    requireJoinable(table, DomainBinder.resolveDomain(domainName, catalog));
    List<TombstoneSet> sets = new ArrayList<>();
    if (EraseDomains.isMember(table)) {
      if (EraseDomains.getDomainId(table) != EraseDomains.getDomainId(source)) {
        throw createChangeError(table);
      }
      sets.addAll(TableKeys.listTombstoneSets(table));
    }
    sets.addAll(TableKeys.listTombstoneSets(source));
    if (!EraseDomains.isMember(table) && catalog.hasTombstones(TableKeys.getOwnSet(table))) {
      sets.add(TableKeys.getOwnSet(table));
    }
    builder.setMembership(domainName, sets, isCopy);
  }

  private static void requireJoinable(TableDefinition table, TableDefinition domain) {
    String domainName = EraseDomains.getDomainName(domain);
    if (TableDefinition.isTemporarySchema(table.schemaName())) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "temporary table \"%s\" cannot join erase domain \"%s\", because only its session may change it",
          table.name(),
          domainName);
    }
    Field key = TableKeys.findEraseKey(table);
    if (key == null) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "table \"%s\" needs the option erase_key to join erase domain \"%s\"",
          table.name(),
          domainName);
    }
    Type domainType = domain.fields().getFirst().type();
    if (!EraseDomains.areCompatible(key.type(), domainType)) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "erase_key column \"%s\" is of type %s, but erase domain \"%s\" is of type %s",
          key.name(),
          key.type(),
          domainName,
          domainType);
    }
  }

  /**
   * Returns the definition of the copy of a dropped member. Its own erasures may have been deleted
   * with it, so it gets a new set for each of their secrets.
   */
  TableDefinition restoreMember(TableDefinition copy, LongSupplier idAllocator) {
    TableDefinition domain = DomainBinder.findDomainOf(copy, catalog);
    if (domain == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_OBJECT,
          "cannot restore table \"%s\", because its erase domain \"%s\" was dropped: copy the version with CREATE TABLE AS",
          copy.name(),
          EraseDomains.getDomainName(copy));
    }
    Stream<TombstoneSet> ownSets =
        EraseDomains.listMissingSets(domain, copy).stream()
            .map(TombstoneSet::secret)
            .distinct()
            .map(secret -> new TombstoneSet(idAllocator.getAsLong(), secret));
    return EraseDomains.replaceMembership(
            copy,
            Stream.concat(TableKeys.listTombstoneSets(domain).stream(), ownSets).toList(),
            EraseDomains.isCopy(copy))
        .copyWithId(copy.id());
  }

  private static WharfException createChangeError(TableDefinition member) {
    return WharfException.format(
        SqlState.FEATURE_NOT_SUPPORTED,
        "table \"%s\" cannot leave erase domain \"%s\", because its erased keys could be loaded again",
        member.name(),
        EraseDomains.getDomainName(member));
  }
}
