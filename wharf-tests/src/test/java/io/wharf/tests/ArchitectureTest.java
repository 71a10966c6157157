package io.wharf.tests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.wharf.memory.ManagedCache;
import io.wharf.rpc.Request;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** The structural rules of CONTRIBUTING.md, checked on the compiled classes of all modules. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ArchitectureTest {
  /** Their caches hold ids, positions, counters or definitions, and no value of a row. */
  private static final Set<String> CACHES_WITHOUT_VALUES =
      Set.of(
          "AttemptRegistry",
          "Backoff",
          "ClientMemory",
          "CpuAccounts",
          "DiskColumns",
          "FileFinder",
          "FileListEncoder",
          "FrameHandler",
          "HedgingPolicy",
          "KeyFinder",
          "HotFields",
          "IndexPrefetcher",
          "LoadShedder",
          "NodeMonitor",
          "ParsedStatement",
          "PlanMemory",
          "PositionLoader",
          "RecentDeletions",
          "ScanService",
          "SessionFactory",
          "SpillQuotas",
          "TableMonitor",
          "TaskMemory");

  /** The {@link ManagedCache} that owns each of them invalidates it. */
  private static final Set<String> OWNED_CACHES =
      Set.of(
          "ByteBoundedCache",
          "ChunkedKeys",
          "DiskCache",
          "EntryDecoder",
          "FileBundler",
          "DeltaService",
          "ViewAdvisor");

  /**
   * They end with a task or a cached column, expire on a timer within seconds, or follow the purges
   * in the log.
   */
  private static final Set<String> SELF_INVALIDATING_CACHES =
      Set.of("DeleteResolver", "DictionaryInterner", "ExchangeClient", "PublicationService");

  private final JavaClasses productClasses =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.wharf");

  @Test
  void packagesFormNoCycle() {
    slices().matching("io.wharf.(**)").should().beFreeOfCycles().check(productClasses);
  }

  @Test
  void purgeReachesEveryCacheOfValues() {
    assertThat(productClasses)
        .filteredOn(type -> !type.isAssignableTo(ManagedCache.class))
        .filteredOn(
            type ->
                type.getMethodCallsFromSelf().stream()
                    .anyMatch(call -> call.getTargetOwner().isEquivalentTo(Caffeine.class)))
        .extracting(JavaClass::getSimpleName)
        .as("classes with a cache that are no ManagedCache of the node's CacheRegistry")
        .isNotEmpty()
        .isSubsetOf(
            Stream.of(CACHES_WITHOUT_VALUES, OWNED_CACHES, SELF_INVALIDATING_CACHES)
                .flatMap(Set::stream)
                .toList());
  }

  @Test
  void onlyHeapShareDividesTheHeap() {
    assertThat(productClasses)
        .filteredOn(type -> !type.getPackageName().startsWith("io.wharf.bench"))
        .filteredOn(
            type ->
                type.getMethodCallsFromSelf().stream()
                    .anyMatch(
                        call ->
                            call.getTargetOwner().isEquivalentTo(Runtime.class)
                                && call.getName().equals("maxMemory")))
        .extracting(JavaClass::getSimpleName)
        .containsExactlyInAnyOrder("HeapShare", "HeapSizer");
  }

  /** Code that rebuilds a record with one would still compile, and drop a new component. */
  @Test
  void noRecordHasAShortenedConstructor() {
    assertThat(productClasses)
        .filteredOn(JavaClass::isRecord)
        .flatExtracting(JavaClass::getConstructors)
        .filteredOn(
            constructor ->
                constructor.getParameters().size()
                    < constructor.getOwner().reflect().getRecordComponents().length)
        .isEmpty();
  }

  @Test
  void requestsBelongToTheProtocolOrToMembership() {
    classes()
        .that()
        .implement(Request.class)
        .should()
        .resideInAnyPackage("io.wharf.protocol..", "io.wharf.rpc")
        .check(productClasses);
  }
}
