package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.Consistency;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.Reason;

/** What files and HTTP calls say of their times, their ends and their names. */
@Tag("network")
class StatedInputsTest {
    private static final String AS_OF = "2025-03-03T21:00:00Z";

    private static InProcessCluster cluster;

    @TempDir
    Path files;

    @BeforeAll
    static void start(@TempDir Path path) {
        cluster = new InProcessCluster(path);
        cluster.client
                .submitAll(List.of(Instrument.stock("ELM", 50 * ONE), Instrument.stock("OAK", 50 * ONE)))
                .join();
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @Test
    void filesOpenAnAccountUntilOneCompletesIt() throws IOException {
        String accounts = "account,cash\nFILED,1000\nCASH,5\nCLASH,5";
        assertThat(load("accounts", accounts, "--as-of", AS_OF).err()).contains("--complete");
        load("positions", "account,instrument,quantity\nFILED,ELM,-100\nCLASH,ELM,1", "--as-of", AS_OF);
        assertThat(causes("FILED")).containsExactly(Reason.Cause.HALF_LOADED);

        load("positions", "account,instrument,quantity\nFILED,OAK,200\nCLASH,ELM,2", "--as-of", AS_OF, "--complete");
        assertThat(causes("FILED")).isEmpty();
        assertThat(causes("CLASH")).containsExactly(Reason.Cause.HALF_LOADED, Reason.Cause.UNBOOKED_OPENING);
        assertThat(causes("CASH")).containsExactly(Reason.Cause.HALF_LOADED);

        load("accounts", "account,complete\nCASH,yes\nCLASH,no");
        assertThat(causes("CASH")).isEmpty();
        assertThat(causes("CLASH")).containsExactly(Reason.Cause.HALF_LOADED, Reason.Cause.UNBOOKED_OPENING);
    }

    @Test
    void soDoCalls() throws Exception {
        post("accounts", "{'account':'CALLED','cash':'1000'}");
        post("positions", "{'account':'CALLED','instrument':'ELM','quantity':-100}");
        assertThat(causes("CALLED")).containsExactly(Reason.Cause.HALF_LOADED);

        post("positions", "{'account':'CALLED','instrument':'OAK','quantity':200,'complete':true}");
        assertThat(causes("CALLED")).isEmpty();
    }

    @Test
    void aSupersededPriceIsNamedAndFailsItsLoad() throws IOException {
        load("instruments", "instrument,kind,price,feed\nFIR,stock,100,manual");
        load("prices", "instrument,price,time\nFIR,100,2025-03-04T19:42:00Z");

        Shell.Result result = load("prices", "instrument,price,date\nFIR,88,2025-03-04");

        assertThat(result.exitCode()).isOne();
        assertThat(result.out()).contains("0 duplicate");
        assertThat(result.err()).contains("line 2: superseded: this price is from 2025-03-04T16:00:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fills  | source,sequence,account,instrument,quantity,price~v,1,NONE,ELM,1,50 | --set date=
            cash   | source,sequence,account,amount,purpose~v,1,NONE,5,deposit           | --set date=
            splits | source,sequence,instrument,new_shares,old_shares~v,1,ELM,2,1        | no column effective
            """)
    void anUndatedFileLoadsNothing(String kind, String rows, String remedy) throws IOException {
        assertThat(load(kind, rows.replace('~', '\n')).err()).contains("nothing was loaded", remedy);
    }

    @ParameterizedTest
    @CsvSource({"ELM   990320C00050000, ELM990320C00050000, 50", "ELM-MAR99-60C, ELM   990320C00060000, 60"})
    void anOsiSymbolFindsItsOptionAsItDoesByFix(String defined, String written, int strike) throws Exception {
        String account = "OSI" + strike;
        String now = Instant.now().toString();
        load(
                "instruments",
                "instrument,kind,price,underlying,strike,expiry\n%s,call,5,ELM,%d,2099-03-20"
                        .formatted(defined, strike));
        post("accounts", "{'account':'%s','as_of':'%s'}".formatted(account, AS_OF));
        String held = "'account':'%s','instrument':'%s','quantity':1".formatted(account, written);

        post("positions", "{%s,'complete':true}".formatted(held));
        post("fills", "{'source':'%s','sequence':1,%s,'price':'5','time':'%s'}".formatted(account, held, now));
        String fills =
                "source,sequence,account,instrument,quantity,price,time\n%1$s,1,%1$s,%2$s,1,5,%3$s\n%1$s,2,%1$s,%2$s,1,5,%3$s"
                        .formatted(account, written, now);
        assertThat(load("fills", fills).out()).contains("1 saved, 1 duplicate");

        assertThat(causes(account)).isEmpty();
        assertThat(margin(account).equity()).isEqualByComparingTo("500");
    }

    @Test
    void aFileThatIsLoadedAgainDoubtsNoWithdrawnTradeButStillDoubtsANewOne() throws Exception {
        cluster.client
                .submit(Account.complete("GROWS", Method.RULES, BigDecimal.TEN))
                .join();
        String row = "\nvenue,%s,%%s,GROWS,buy,NEWCO,10,100,STK".formatted(LocalDate.now(ZoneOffset.UTC));
        String day =
                "source,trade_date,exec_id,account,side,instrument,quantity,price,Asset Class" + row.formatted("e1");
        load("executions", day);
        load(
                "execution-busts",
                "source,trade_date,exec_id,account,side,ref_exec_id\nvenue,%s,b1,GROWS,buy,e1"
                        .formatted(LocalDate.now(ZoneOffset.UTC)));

        assertThat(load("executions", day).exitCode()).isZero();
        assertThat(causes("GROWS")).isEmpty();

        load("executions", day + row.formatted("e2"));
        assertThat(causes("GROWS")).contains(Reason.Cause.CHANGED_TERMS);
    }

    private Shell.Result load(String kind, String csv, String... options) throws IOException {
        Path file = Files.writeString(files.resolve("file.csv"), csv);
        return Shell.run(Stream.concat(Stream.of("load", kind, file, "--cluster", cluster.path), Stream.of(options))
                .toArray());
    }

    private static void post(String kind, String row) throws Exception {
        assertThat(cluster.post(kind, "[" + row.replace('\'', '"') + "]")).contains("saved");
    }

    private static Margin margin(String account) {
        return cluster.client
                .read(account, Consistency.CONFIRMED)
                .join()
                .value()
                .orElseThrow()
                .margin();
    }

    private static List<Reason.Cause> causes(String account) {
        return margin(account).reasons().stream()
                .filter(reason -> reason.flag() == Reason.Flag.INCOMPLETE)
                .map(Reason::cause)
                .toList();
    }
}
