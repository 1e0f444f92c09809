package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.testing.Waits;

/** Tuesday's statement against Monday's book, with figures worked out by hand in the comments. */
@Tag("network")
class SecondDayIT {
    private static final String FILLS = "source,sequence,account,book,instrument,quantity,price,time\n";
    private static final String BREAKS = "account,book,instrument,currency,booked,stated,difference";

    private final Instant cutOff = Instant.now().minusSeconds(3600);

    @TempDir
    Path scratch;

    private UpCluster cluster;

    @Test
    void aStatementIsComparedBookedOnceAndExportedAgain() throws Exception {
        try (UpCluster started = new UpCluster(scratch, 1)) {
            cluster = started;
            cluster.up();
            loadMonday();
            Path positions = file("tuesday.csv", """
                account,instrument,quantity,price
                FUND,AAA,1200.5,
                FUND,ES,3,5910
                TRAILER,2,1203.5
                """);
            Path cash = file("cash.csv", "account,amount\nFUND,\"-24,000.00\"\n");
            assertThat(cluster.run("load", "positions", positions).err()).contains("reconcile");
            compareAndBook(positions, cash);
            exportsAgree();
            badStatementsChangeNothing();

            cluster.load("fills", FILLS + "oms,9,FUND,,AAA,100,50," + cutOff.minusSeconds(1));
            assertThat(cluster.json("get", "FUND").toString()).contains("\"incomplete\":true", "statement");
            assertThat(cluster.exported("a")).contains("FUND,34525.00,60131.25,-25606.25,25606.25");
            Waits.await("the files", () -> cluster.recomputed("a").equals(cluster.exported("a")));
        }
    }

    @Test
    void aRowWithNoTimeFlagsTheAccountsWhoseOpeningsMayIncludeIt() throws Exception {
        try (UpCluster started = new UpCluster(scratch, 2)) {
            cluster = started;
            cluster.up();
            LocalDate day = LocalDate.now(ZoneOffset.UTC).minusDays(2);
            cluster.load("instruments", "instrument,kind,price,feed\nAAA,stock,50,manual\nEUR,fx,1,manual\n");
            Path accounts = file("a.csv", "account,cash\nFILL,0\nWIRE,0\nSAME,0\nNEXT,0\nEURO,0\n");
            cluster.output("load", "accounts", accounts, "--as-of", day + "T15:30:00Z", "--complete");

            cluster.load("fills", "source,sequence,account,instrument,quantity,price,date\noms,1,FILL,AAA,1,50," + day);
            cluster.load(
                    "cash",
                    "source,sequence,account,amount,currency,date\noms,2,WIRE,5,USD,%s\noms,3,EURO,5,EUR,"
                            .formatted(day));
            cluster.load("executions", """
                source,trade_date,exec_id,account,side,instrument,quantity,price
                venue,%s,E1,SAME,buy,AAA,1,50
                venue,%s,E2,NEXT,buy,AAA,1,50
                """.formatted(day, day.plusDays(1)));
            assertThat(cluster.output("export").lines().filter(line -> line.contains("undated_opening")))
                    .map(line -> line.substring(0, 4))
                    .containsExactly("FILL", "SAME", "WIRE");
        }
    }

    @Test
    void whatAStatementHadOrLackedIsNotMiscountedOnAnyShard() throws Exception {
        try (UpCluster started = new UpCluster(scratch, 2)) {
            cluster = started;
            cluster.up();
            Instant now = Instant.now();
            cluster.load("instruments", """
                instrument,kind,price,underlying,strike,feed
                AAA,stock,50,,,manual
                BBB,stock,50,,,manual
                AAA-P,put,10,AAA,60,manual
                EUR,fx,1,,,manual
                """);
            Path balances = file(
                    "b.csv",
                    "account,amount,currency\nPUTS,0,USD\nEURO,5,EUR\nLATE,-1,USD\nSPL1,0,USD\nSPL2,0,USD\nSPL3,0,USD\n");
            Path held = file(
                    "s.csv", "account,instrument,quantity\nPUTS,AAA-P,-6\nSPL1,BBB,20\nSPL2,BBB,20\nSPL3,BBB,20\n");
            cluster.load("accounts", "account\nPUTS\nEURO\nLATE\nSPL1\nSPL2\nSPL3\n");
            cluster.output(
                    "load",
                    "positions",
                    file("p.csv", "account,instrument,quantity\nSPL1,BBB,10\nSPL2,BBB,10\nSPL3,BBB,10\n"),
                    "--as-of",
                    now.minusSeconds(9000));
            cluster.output("reconcile", held, "--cash", balances, "--as-of", now.minusSeconds(3600), "--apply");

            cluster.load("assignments", "source,sequence,account,instrument,quantity\nocc,1,PUTS,AAA-P,4\n");
            cluster.load("cash", "source,sequence,account,amount,currency\nbank,1,EURO,5,EUR\n");
            cluster.load(
                    "splits",
                    "source,sequence,instrument,new_shares,old_shares,effective\nca,1,BBB,2,1,"
                            + now.minusSeconds(5000));
            Waits.await(
                    "the flags",
                    () -> cluster.output("export")
                                    .lines()
                                    .filter(line -> line.contains("undated_opening"))
                                    .count()
                            == 1);

            cluster.load("fills", FILLS + "oms,1,LATE,,AAA,100,49," + now.minusSeconds(7200));
            Matcher command =
                    Pattern.compile("shortfall book LATE --position (\\d+)").matcher(cluster.output("get", "LATE"));
            assertThat(command.find()).isTrue();
            cluster.output("book", "LATE", "--position", command.group(1), "--reason", "a give-up");
            assertThat(cluster.run("book", "LATE", "--position", command.group(1), "--reason", "again")
                            .err())
                    .contains("has been booked");

            String dividend =
                    "source,sequence,instrument,amount,type,ex_time\n%s,1,AAA,1,regular," + now.minusSeconds(60);
            assertThat(cluster.run(
                                    "load",
                                    "dividends",
                                    file(
                                            "d.csv",
                                            dividend.replace("regular", "").formatted("monday")))
                            .err())
                    .contains("--set type=regular");
            cluster.load("dividends", dividend.formatted("monday"));
            assertThat(cluster.run("load", "dividends", file("d.csv", dividend.formatted("tuesday")))
                            .err())
                    .contains("already has a dividend");
            assertThat(cluster.output("export", "--cash")).contains("LATE,-4801");
            // Once it has a pay date that is still to come, it is left out, as in a statement.
            cluster.load(
                    "dividends",
                    "Pay Date,"
                            + dividend.formatted(LocalDate.now(ZoneOffset.UTC).plusDays(9) + ",monday"));
            assertThat(cluster.output("export", "--cash")).contains("LATE,-4901");
            Waits.await(
                    "the files", () -> Set.copyOf(cluster.recomputed("a")).equals(Set.copyOf(cluster.exported("a"))));
        }
    }

    private void loadMonday() throws IOException {
        cluster.load("instruments", """
            instrument,kind,price,multiplier,contract_margin
            AAA,stock,50,,
            BBB,stock,20,,
            ES,future,5900,50,15000
            """);
        cluster.load("accounts", "account,cash\nFUND,-20000\n=WIDE,-1000\n");
        assertThat(cluster.json("get", "FUND").toString()).contains("\"incomplete\":true");
        String wide = IntStream.range(0, 1500)
                .mapToObj(book -> "=WIDE,b" + book + ",BBB,1,\n")
                .collect(Collectors.joining());
        cluster.load(
                "positions",
                "account,book,instrument,quantity,price\nFUND,,AAA,1000,\nFUND,x,BBB,500,\nFUND,,ES,2,5900\n" + wide);
        assertThat(cluster.output("export")).doesNotContain("half_loaded");
        cluster.load(
                "fills",
                FILLS + "oms,1,FUND,y,AAA,100,50," + cutOff + "\noms,2,FUND,,AAA,10,50," + cutOff.plusSeconds(1));
        cluster.load(
                "cash",
                "source,sequence,account,amount,time\noms,3,FUND,0.25,%1$s\noms,4,FUND,-0.25,%1$s\n"
                        .formatted(Instant.now()));
    }

    private void compareAndBook(Path positions, Path cash) {
        // Cash is -20,000 less 5,000 for the earlier fill, with 1,000 of gain on two futures from 5,900 to 5,910.
        List<String> breaks =
                List.of(BREAKS, "FUND,,AAA,,1100,1200.5,100.5", "FUND,,BBB,,500,0,-500", "FUND,,ES,,2,3,1");
        Shell.Result compared = cluster.run("reconcile", positions, "--cash", cash, "--as-of", cutOff);
        assertThat(compared.out().lines()).as(compared.err()).isEqualTo(breaks);
        assertThat(compared.exitCode()).isEqualTo(1);
        assertThat(compared.err()).contains("2 rows, with quantity adding up to 1203.5, as its trailer states");

        Object[] apply = {"reconcile", positions, "--cash", cash, "--as-of", cutOff, "--apply"};
        assertThat(cluster.output(apply).lines()).isEqualTo(breaks);
        assertThat(cluster.output(apply).lines()).containsExactly(BREAKS);
        // -24,000 - 500 of cash, 1,210.5 shares at 50, and three futures that have lost 10 points each.
        assertThat(cluster.exported("a")).contains("FUND,34525.00,60131.25,-25606.25,25606.25");
    }

    private void exportsAgree() throws IOException {
        Path positions = file("p.csv", cluster.output("export", "--positions"));
        cluster.load("prices", "instrument,price\nES,5800\n");
        Path cash = file("c.csv", cluster.output("export", "--cash"));
        assertThat(Files.readAllLines(positions)).contains("FUND,,ES,3,5910", "'=WIDE,b7,BBB,1,");
        assertThat(Files.readAllLines(cash)).contains("FUND,-24500,USD");
        assertThat(cluster.output("reconcile", positions, "--cash", cash).lines())
                .containsExactly(BREAKS);
        cluster.load("prices", "instrument,price\nES,5900\n");

        // A statement's own date is its cut-off, which leaves out the ten shares bought since.
        Path dated = file("d.csv", "account,instrument,quantity,as_of\nFUND,AAA,1200.5," + cutOff + "\nFUND,ES,3,\n");
        assertThat(cluster.output("reconcile", dated).lines()).containsExactly(BREAKS);

        // More breaks than one adjustment holds.
        Path emptied = file("e.csv", "account,book,instrument,quantity\n=WIDE,,AAA,100\n");
        assertThat(cluster.run("reconcile", emptied, "--apply", "--as-of", cutOff)
                        .err())
                .contains("needs --cash");
        assertThat(cluster.run("reconcile", emptied, "--apply", "--positions-only")
                        .err())
                .contains("give --as-of");
        assertThat(cluster.output("reconcile", emptied, "--apply", "--positions-only", "--as-of", cutOff)
                        .lines())
                .hasSize(1502);
        assertThat(cluster.output("export")).doesNotContain("half_loaded").contains("'=WIDE,4000.00,");
    }

    private void badStatementsChangeNothing() throws IOException {
        assertRefused("FUND,AAA,1\nFUND,ZZZ,1\n", "ZZZ, which is not a defined instrument");
        assertRefused("FUND,AAA,1\nNOBODY,AAA,1\n", "account NOBODY is not defined");
        assertRefused("FUND,ES,1\n", "needs the price");
        assertRefused("FUND,AAA,1\nFUND,AAA,1\n", "two rows for AAA");
        assertRefused("FUND,AAA,1\nTRAILER,2\n", "'TRAILER' states 2");
        assertRefused("FUND,AAA,1\n", "later statement", "--as-of", cutOff.minusSeconds(1));
        assertRefused("FUND,AAA,1\n", "in the future", "--as-of", cutOff.plusSeconds(7200));
        cluster.load("fills", FILLS + "oms,5,FUND,,AAA,0,50," + cutOff.plusSeconds(2));
        assertThat(cluster.json("get", "FUND").toString()).contains("\"incomplete\":false");
    }

    private void assertRefused(String rows, String cause, Object... options) throws IOException {
        Path statement = file("bad.csv", "account,instrument,quantity\n" + rows);
        Shell.Result result = cluster.run(Stream.concat(
                        Stream.of("reconcile", statement, "--apply", "--positions-only"),
                        options.length > 0 ? Stream.of(options) : Stream.of("--as-of", Instant.now()))
                .toArray());
        assertThat(result.err()).contains(cause);
        assertThat(result.exitCode()).isEqualTo(1);
    }

    private Path file(String name, String text) throws IOException {
        return Files.writeString(scratch.resolve(name), text);
    }
}
