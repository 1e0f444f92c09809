package org.shortfall.fix.reports;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Report;

/**
 * A session's inputs that are on their way to the cluster. Most batches are answered before anything is looked up, so
 * they are indexed only on demand. Safe on any thread, but only the one that looks up may add to a batch.
 */
final class Unsaved {
    static final class Batch {
        final List<Input> inputs = new ArrayList<>();
        private int indexed;
    }

    private final List<Batch> batches = new ArrayList<>();
    private final Map<ExecutionId, Input> byId = new HashMap<>();

    synchronized Batch begin() {
        batches.add(new Batch());
        return batches.getLast();
    }

    synchronized void answered(Batch batch) {
        batches.remove(batch);
        if (!byId.isEmpty()) {
            batch.inputs.forEach(input -> forEachSaved(input, (id, _) -> byId.remove(id)));
        }
    }

    /** Any of its inputs may yet be saved, so they stay until they are sent again and answered. */
    synchronized void failed(Batch batch) {
        index(batch);
        batches.remove(batch);
    }

    synchronized Optional<Input> find(ExecutionId id) {
        batches.forEach(this::index);
        return Optional.ofNullable(byId.get(id));
    }

    synchronized List<ExecutionId> matching(Predicate<ExecutionId> test) {
        batches.forEach(this::index);
        return byId.keySet().stream().filter(test).toList();
    }

    private void index(Batch batch) {
        for (; batch.indexed < batch.inputs.size(); batch.indexed++) {
            // An alias that names a trade again must not hide the trade.
            forEachSaved(
                    batch.inputs.get(batch.indexed),
                    (id, input) ->
                            byId.merge(id, input, (known, _) -> input instanceof ExecutionAlias ? known : input));
        }
    }

    static Input withoutOrder(Input input) {
        return input instanceof OrderFill fill ? fill.execution() : input;
    }

    /** Gives what a shard saves for the input, if that has an identity. */
    private static void forEachSaved(Input input, BiConsumer<ExecutionId, Input> action) {
        switch (withoutOrder(input)) {
            case Report report -> action.accept((ExecutionId) report.id(), report);
            case ExecutionAlias alias -> action.accept(alias.id(), input);
            default -> {}
        }
    }
}
