package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Dividend;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Tag;

/**
 * Finds what a shard's own holdings and fills have against firm-wide inputs. Once such an input is in the order every
 * shard must take it, so they are asked before. A recovered shard may have lost new terms and been sent the trades that
 * followed them, so it lets those pass, and flags the holders.
 */
record FirmInputCheck(Sections state, Workers workers) {
    /** On the apply thread. {@code done} runs on any of the ledger's executors. */
    void find(List<Input> inputs, Consumer<Map<Integer, String>> done) {
        Map<Integer, String> objections = new ConcurrentSkipListMap<>();
        Map<Integer, List<Integer>> rowsByRedefined = new TreeMap<>();
        for (int row = 0; row < inputs.size(); row++) {
            Input input = inputs.get(row);
            String objection = input instanceof Dividend dividend ? state.payer.objection(dividend) : null;
            Instrument redefined = Redefinitions.changedBy(
                    input,
                    this::terms,
                    (name, stated) -> state.adjustments.inPresentShares(
                            state.names.instruments().id(name), stated));
            if (objection != null) {
                objections.put(row, objection);
            } else if (redefined != null && !state.recoveries.isOpen()) {
                rowsByRedefined
                        .computeIfAbsent(state.names.instruments().id(redefined.instrument()), _ -> new ArrayList<>())
                        .add(row);
            }
        }
        if (rowsByRedefined.isEmpty()) {
            done.accept(objections);
            return;
        }
        BitSet redefined = new BitSet();
        rowsByRedefined.keySet().forEach(redefined::set);
        Tag tag = workers.reached();
        Runnable arrive = Workers.afterAll(workers.all().size(), () -> done.accept(objections));
        for (Worker worker : workers.all()) {
            worker.submit(tag, tag, false, book -> {
                for (Book.Holder holder : book.holders(redefined)) {
                    int id = holder.lot().instrument();
                    for (int row : Objects.requireNonNull(rowsByRedefined.get(id))) {
                        objections.computeIfAbsent(
                                row,
                                _ ->
                                        "%s is held, by account %s for one, so its kind, multiplier and currency can't change. Load an adjustment for an option's new multiplier or a bond's new factor"
                                                .formatted(
                                                        state.names
                                                                .instruments()
                                                                .name(id),
                                                        state.names.accounts().name(holder.account())));
                    }
                }
                arrive.run();
            });
        }
    }

    private @Nullable Instrument terms(String name) {
        return state.instruments.publishedTerms(state.names.instruments().id(name));
    }
}
