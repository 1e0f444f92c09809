package org.shortfall.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Clock;

/** The simulator runs a replica's real code from a seed. That holds only while the code is given its threads and time. */
class ArchitectureTest {
    private static final JavaClasses SIMULATED = new ClassFileImporter()
            .importPackages(Stream.of(
                            "model",
                            "margin",
                            "consensus",
                            "storage",
                            "protocol",
                            "prices",
                            "ledger",
                            "audit",
                            "replica")
                    .map(module -> "org.shortfall." + module)
                    .toList());

    @Test
    void aReplicaMakesNoThreadAndNeverWaits() {
        forbid(
                "java.lang.Thread\\..*",
                "java.lang.Object\\.wait\\(.*",
                "java.util\\..*\\.parallel\\w*\\(.*",
                "java.util.Timer\\..*",
                "java.util.concurrent.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|locks.LockSupport)\\..*",
                "java.util.concurrent.TimeUnit\\.sleep\\(.*",
                "java.util.concurrent\\..*\\.(acquire|await|join|take|\\w+Async)\\(.*",
                "java.util.concurrent\\.\\w*Future\\.get\\(.*");
    }

    @Test
    void aReplicaIsGivenItsClock() {
        forbid(
                "java.lang.System\\.(nanoTime|currentTimeMillis)\\(.*",
                "java.time\\..*\\.(now|system\\w*)\\(.*",
                "org.shortfall.model.Clock\\.SYSTEM");
    }

    @Test
    void aReplicaIsGivenItsRandomness() {
        forbid(
                "java.lang.Math\\.random\\(\\)",
                "java.util.(Splittable)?Random\\.<init>\\(\\)",
                "java.util.UUID\\.randomUUID\\(\\)",
                "java.util.concurrent.ThreadLocalRandom\\..*");
    }

    /** JDKs differ in their time-zone rules, so replicas that used them could differ at one tag. */
    @Test
    void aReplicaUsesOnlyTheZoneOffsetsThatAreInTheJournal() {
        String lookUps = String.join(
                "|",
                "java.time.ZoneId\\.(of|from|getAvailableZoneIds)\\(.*",
                "java.time.ZonedDateTime\\.parse\\(.*",
                "java.time.zone.ZoneRulesProvider\\..*",
                "java.util.(TimeZone|Calendar|GregorianCalendar)\\..*");
        forbidOutside("org.shortfall.model.JdkZones", lookUps);
        forbidOutside(
                "org.shortfall.model.Session(Hours|Declarations.*)",
                "org.shortfall.model.(JdkZones\\.offsetsOf\\(.*|SessionHours\\.parse\\(.*|.*\\.withOffsetsOfThisJdk\\(.*)");
    }

    @Test
    void aReplicaOpensNoSocket() {
        forbid("(java.net|io.netty)\\..*", "java.nio.channels.\\w*(Socket|Datagram)Channel\\..*");
    }

    @Test
    void replicatedStateKnowsNothingOfTheThreadsThatRunIt() {
        noClasses()
                .that()
                .resideInAPackage("org.shortfall.ledger.*..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.shortfall.ledger")
                .check(SIMULATED);
    }

    @Test
    void theTradingCoreAndTheTablesKnowNothingOfTheBackOffice() {
        String[] backOffice = {
            "org.shortfall.ledger.backoffice..",
            "org.shortfall.ledger.market.prices",
            "org.shortfall.ledger.legacy",
            "org.shortfall.ledger.state"
        };
        noClasses()
                .that()
                .resideInAPackage("org.shortfall.ledger.*..")
                .and()
                .resideOutsideOfPackage("org.shortfall.ledger.legacy")
                .and()
                .resideOutsideOfPackages(backOffice)
                .and()
                .haveNameNotMatching(".*Test(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(backOffice)
                .check(SIMULATED);
    }

    @Test
    void rulesAccountsAndEngineAreLayers() {
        slices().matching("org.shortfall.margin.(*)").should().beFreeOfCycles().check(SIMULATED);
    }

    /** {@link Clock} itself holds the one real clock. */
    private static void forbid(String... targets) {
        forbidOutside(Clock.class.getName() + "(\\$.*)?", String.join("|", targets));
    }

    private static void forbidOutside(String exempt, String any) {
        noClasses()
                .that()
                .haveNameNotMatching(exempt)
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        any,
                        (JavaAccess<?> access) ->
                                access.getTarget().getFullName().matches(any)))
                .check(SIMULATED);
    }
}
