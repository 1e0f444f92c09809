package org.shortfall.ledger;

import static org.shortfall.ledger.snapshot.Hashes.mix;

import java.math.BigDecimal;
import java.util.function.LongConsumer;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Margin;

/** Hashes one worker's valuations. The hash is a sum, so it does not depend on how the accounts are shared out. */
final class ValuationHash implements Book.Listener {
    private long sum;

    private ValuationHash() {}

    /** From within a step of the worker. {@code done} runs on its executor. */
    static void start(Worker worker, Book book, LongConsumer done) {
        ValuationHash hash = new ValuationHash();
        worker.value(book.valueEveryone(hash), () -> done.accept(hash.sum));
    }

    @Override
    public void valued(int account, org.shortfall.margin.rules.Valuation valuation) {
        Margin margin = valuation.margin();
        long flags = (margin.incomplete() ? 1 : 0) | (margin.overridden() ? 2 : 0);
        sum += mix(mix(mix(mix(0, account), cents(margin.equity())), cents(margin.requirement())), flags);
    }

    /** The low 64 bits, which is enough for a hash. */
    private static long cents(BigDecimal amount) {
        return amount.unscaledValue().longValue();
    }
}
