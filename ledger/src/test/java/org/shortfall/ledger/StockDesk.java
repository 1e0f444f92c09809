package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.ContractDesk.doubts;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.ledger.Desk.price;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.shortfall.model.Account;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Input;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Reason;
import org.shortfall.model.Schedule;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.model.rows.RowKind;

/** Short ways to rename, merge and hold stocks. Times are in seconds, and the present is 1,000. */
final class StockDesk {
    static final long NOW = 1000;

    final Desk desk;

    StockDesk() {
        this(Version.CURRENT);
    }

    StockDesk(Version version) {
        desk = new Desk(
                version,
                new Account("A", Method.RULES, BigDecimal.ZERO),
                new Account("B", Method.RULES, BigDecimal.ZERO));
        desk.clock(NOW);
    }

    static Dividend dividend(long number, String stock, long exS) {
        return new Dividend("dividends", number, stock, price("1"), exS * SECOND, false, false, 900_000 * SECOND);
    }

    static Split split(long number, String stock, long newShares, long oldShares, long timeS) {
        return new Split("splits", number, stock, newShares, oldShares, timeS * SECOND, NOW * SECOND);
    }

    static SymbolChange merger(String target, String buyer, long timeS) {
        return new SymbolChange(target, buyer, timeS * SECOND, SymbolChange.Type.MERGER);
    }

    static SymbolChange rename(String old, String symbol, long timeS) {
        return new SymbolChange(old, symbol, timeS * SECOND, SymbolChange.Type.RENAME);
    }

    static OpeningPosition opening(String account, String stock, long shares) {
        return new OpeningPosition(account, "", stock, shares);
    }

    /** Each row is a target, a name and a long rate. */
    static Schedule schedule(long statedS, String... rows) {
        return new Schedule(
                "HOUSE",
                BigDecimal.ZERO,
                Stream.of(rows)
                        .map(row -> row.split(" ", -1))
                        .map(row -> new Schedule.Row(
                                Schedule.Target.valueOf(row[0]), row[1], HouseRates.ofLongRate(price(row[2]))))
                        .toList(),
                statedS * SECOND);
    }

    void stocks(long price, String... names) {
        for (String name : names) {
            save(Inputs.stock(name, price), new Tick(name, price(String.valueOf(price)), SECOND));
        }
    }

    void cutOff(String account, long timeS) {
        save(CutOff.ofOpening(account, timeS * SECOND));
    }

    void complete(String account) {
        desk.send(LoadNotice.endOfOpening(account));
    }

    void putOnSchedule(String account) {
        save(Rows.of(RowKind.ACCOUNTS, "account=" + account + " schedule=HOUSE stated_at=" + NOW));
    }

    void save(Input... inputs) {
        for (Input input : inputs) {
            Applied applied = desk.rig.apply(input);
            assertThat(applied.outcomes())
                    .as("%s: %s", input, applied.reasons())
                    .containsExactly(SAVED);
        }
    }

    List<Reason.Cause> flags(String account) {
        return doubts(desk, account).stream()
                .filter(cause -> cause.flag() == Reason.Flag.INCOMPLETE)
                .toList();
    }

    void assertUnflagged(String account, String stock, long shares, long cash) {
        assertThat(flags(account)).isEmpty();
        assertThat(desk.quantity(account, stock)).isEqualTo(shares);
        assertThat(desk.cash(account)).isEqualByComparingTo(BigDecimal.valueOf(cash));
    }

    void assertRequirement(String account, long dollars) {
        assertThat(desk.rig.margin(account).requirement()).isEqualByComparingTo(BigDecimal.valueOf(dollars));
    }

    void restart() {
        ContractDesk.restart(desk);
    }
}
