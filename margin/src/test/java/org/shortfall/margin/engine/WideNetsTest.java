package org.shortfall.margin.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.margin.rules.Fixtures.STOCK;
import static org.shortfall.margin.rules.Fixtures.price;
import static org.shortfall.margin.rules.Fixtures.shares;

import org.junit.jupiter.api.Test;
import org.shortfall.margin.rules.Fixtures;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.sheet.MarketDelta;
import org.shortfall.margin.sheet.Progress;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Version;

/** Accounts that hold hundreds of options on one stock, so that each fill rewrites a record of kilobytes. */
class WideNetsTest {
    private static final int SHARE = 0;
    private static final int ACCOUNTS = 3;
    private static final int CALLS = 500;

    @Test
    void aBurstOfFillsDoesNotKeepEveryRecordThatItReplaces() {
        Book book = new Book();
        book.activate(Version.CURRENT);
        book.defineInstrument(SHARE, STOCK, price("50"));
        for (int call = 1; call <= CALLS; call++) {
            book.defineInstrument(call, Fixtures.terms(Kind.CALL, 100, SHARE, price("49")), price("1"));
        }
        assertThat(book.reprice(MarketDelta.NONE, Integer.MAX_VALUE)).isEqualTo(Progress.DONE);
        for (int account = 0; account < ACCOUNTS; account++) {
            book.defineAccount(account, Method.RULES);
        }
        checkValues(book);

        for (int fill = 0; fill < 2 * ACCOUNTS * CALLS; fill++) {
            long[] row = {fill % ACCOUNTS, 1 + fill % CALLS, shares(1), price("1")};
            book.fillAll(row, 0, row.length);
        }

        checkValues(book);
        assertThat(book)
                .extracting("cache.engine.nets.store.streams.slab.words")
                .satisfies(words ->
                        assertThat(((long[]) words).length * Long.BYTES).isLessThan(256 << 10));
    }

    private static void checkValues(Book book) {
        for (int account = 0; account < ACCOUNTS; account++) {
            assertThat(book.value(account)).isEqualTo(Reference.value(book.holdings(account), book.market()));
        }
    }
}
