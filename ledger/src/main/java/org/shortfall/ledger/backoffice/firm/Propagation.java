package org.shortfall.ledger.backoffice.firm;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.IssueToken;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.Carried;
import org.shortfall.protocol.IncludedAction;
import org.shortfall.protocol.Notice;
import org.shortfall.protocol.Records;

/**
 * The firm-wide inputs that this shard has accepted and some other may still lack, and how far it has taken those of
 * each of the others. The apply thread writes it, and any thread may call its public methods.
 */
public final class Propagation implements Section {
    /** Two loads of a large firm's instruments and vectors, at a few hundred bytes each. */
    public static final int MOST_INPUTS = 1 << 18;

    public static final Verdict FULL = Verdict.refused("the limit of " + MOST_INPUTS
            + " firm-wide inputs that some shard still lacks is reached: send it again once every shard is up");

    private static final int ACCEPTED = 0;
    private static final int TAKEN = 1;
    private static final int BATCH = 2;
    private static final int HEARD = 3;

    /** A recovery of another shard, after which this one has taken a batch. */
    private record Heard(int origin, long recovery) {}

    private final ConcurrentNavigableMap<Long, Carried> outbox = new ConcurrentSkipListMap<>();
    private final Map<Integer, Long> takenByOrigin = new ConcurrentSkipListMap<>();
    private final Set<Heard> heard =
            new ConcurrentSkipListSet<>(Comparator.comparingInt(Heard::origin).thenComparingLong(Heard::recovery));

    private volatile long accepted;
    private volatile int undeliveredInputs;
    private @Nullable Carried taking;
    private long acceptedNs;

    public Propagation() {}

    /** The number of this shard's last batch. */
    public long accepted() {
        return accepted;
    }

    /** The number of the last batch that this shard has taken from another. */
    public long taken(int origin) {
        return takenByOrigin.getOrDefault(origin, 0L);
    }

    /**
     * Whether this shard has taken that batch. A higher number alone does not say so: it may be from a history that was lost, and whose
     * recovery had a fast clock.
     */
    public boolean has(int origin, long batch) {
        long recovery = Recoveries.before(batch);
        // A recovery is noted last, so another thread that finds it also finds the number that came with it.
        return (recovery == 0 || heard.contains(new Heard(origin, recovery))) && batch <= taken(origin);
    }

    /** How far this shard has taken the history that has this batch: not at all, if its own number is of a lost one. */
    public long takenTowards(int origin, long batch) {
        long taken = taken(origin);
        return taken < batch || has(origin, batch) ? taken : 0;
    }

    /** How far the origin may count its outbox as taken. A number from after another recovery may not be one of its own. */
    public long receiptFor(Carried batch) {
        long taken = taken(batch.origin());
        if (taken < batch.number() || Recoveries.before(taken) == Recoveries.before(batch.number())) {
            return taken;
        }
        return has(batch.origin(), batch.number()) ? batch.number() : 0;
    }

    /** The undelivered batches that follow this number, in order. */
    public Collection<Carried> after(long number) {
        return Collections.unmodifiableCollection(outbox.tailMap(number, false).values());
    }

    /** The same, as they are sent. */
    public Stream<Carried> toSend(long taken) {
        return after(taken).stream().map(batch -> outbox.lowerKey(batch.number()) == null ? batch.asOldest() : batch);
    }

    public List<String> instrumentsAfter(long number) {
        return after(number).stream()
                .flatMap(batch -> batch.inputs().stream())
                .flatMap(input -> FirmOrder.instrumentOf(input).stream())
                .distinct()
                .toList();
    }

    public boolean revokesAfter(long number) {
        return after(number).stream().flatMap(batch -> batch.inputs().stream()).anyMatch(RevokeToken.class::isInstance);
    }

    /** The names of the tokens whose issue some other shard may still lack. */
    Set<String> undeliveredTokens() {
        return outbox.values().stream()
                .flatMap(batch -> batch.inputs().stream())
                .filter(IssueToken.class::isInstance)
                .map(input -> ((IssueToken) input).name())
                .collect(Collectors.toSet());
    }

    public boolean changesMarginRulesAfter(long number) {
        return after(number).stream().flatMap(batch -> batch.inputs().stream()).anyMatch(FirmOrder::changesMarginRules);
    }

    public int undeliveredInputs() {
        return undeliveredInputs;
    }

    /** Whether the present input's outcome was decided at another shard, so that nothing here may turn it down. */
    public boolean isTaking() {
        return taking != null;
    }

    /** False for a carried input whose deciding shard did not have the rule yet. Where shards must agree, this one then follows the old rule too. */
    public boolean wasDecidedWith(RuleChange change) {
        return taking == null || taking.version().has(change);
    }

    /** Whether the present input was decided by a shard that may have lost an earlier copy of it. */
    public boolean isFromRecoveredShard() {
        return taking != null
                && Recoveries.before(taking.number()) != 0
                && wasDecidedWith(RuleChange.RENUMBERED_ACTIONS_APPLY_ONCE);
    }

    /** When another shard accepted the present input, or else the given time. */
    public long acceptedNsOr(long ownNs) {
        return taking == null ? ownNs : taking.acceptedNs();
    }

    /** When the other shard accepted the input that is being taken. */
    public long acceptedNs() {
        return acceptedNs;
    }

    boolean isFull() {
        return undeliveredInputs >= MOST_INPUTS;
    }

    void accept(
            int shard,
            long leastNumber,
            long timeNs,
            Version version,
            List<Input> inputs,
            List<IncludedAction> included) {
        for (int from = 0; from < inputs.size(); from += Records.MAX_INPUTS) {
            List<Input> batch = inputs.subList(from, Math.min(inputs.size(), from + Records.MAX_INPUTS));
            long micros = TimeUnit.NANOSECONDS.toMicros(timeNs);
            int first = from;
            List<IncludedAction> inBatch = included.stream()
                    .filter(action -> action.input() >= first && action.input() < first + batch.size())
                    .map(action -> action.ofInput(action.input() - first))
                    .toList();
            keep(new Carried(shard, nextNumber(micros, leastNumber), accepted, version, micros, batch, inBatch));
        }
    }

    /** Returns the number of the batch that carries it. */
    long acceptNotice(long leastNumber, long timeNs, Version version, Notice.Kind kind) {
        long micros = TimeUnit.NANOSECONDS.toMicros(timeNs);
        keep(new Carried(
                FirmOrder.DECIDING_SHARD,
                nextNumber(micros, leastNumber),
                accepted,
                version,
                micros,
                List.of(),
                List.of(),
                kind));
        return accepted;
    }

    private long nextNumber(long micros, long leastNumber) {
        return Math.max(Math.max(accepted + 1, micros), leastNumber);
    }

    boolean isUndelivered(long batch) {
        return outbox.containsKey(batch);
    }

    private void keep(Carried batch) {
        outbox.put(batch.number(), batch);
        count(batch.inputCount());
        accepted = Math.max(accepted, batch.number());
    }

    public void delivered(long number) {
        Map<Long, Carried> done = outbox.headMap(number, true);
        count(-done.values().stream().mapToInt(Carried::inputCount).sum());
        done.clear();
    }

    private void count(int inputs) {
        int before = undeliveredInputs;
        undeliveredInputs = before + inputs;
    }

    /** This shard starts from the state of another, and so has taken all that the other had accepted. */
    void forkFrom(int parent, List<Long> recoveries) {
        recoveries.forEach(recovery -> heard.add(new Heard(parent, recovery)));
        takenByOrigin.put(parent, accepted);
        delivered(accepted);
        accepted = 0;
    }

    /** Applies an input that has waited since its batch was taken, as of that batch. */
    void retake(Carried batch, Runnable apply) {
        Carried present = taking;
        long presentNs = acceptedNs;
        taking = batch;
        acceptedNs = batch.acceptedNs();
        apply.run();
        taking = present;
        acceptedNs = presentNs;
    }

    public boolean isNext(Carried batch) {
        return has(batch.origin(), batch.after()) && !has(batch.origin(), batch.number());
    }

    boolean hasHeardOfRecoveryBefore(Carried batch) {
        return heard.contains(new Heard(batch.origin(), Recoveries.before(batch.number())));
    }

    public void take(Carried batch, Runnable apply) {
        taking = batch;
        acceptedNs = batch.acceptedNs();
        apply.run();
        taking = null;
        takenByOrigin.put(batch.origin(), batch.number());
        long recovery = Recoveries.before(batch.number());
        if (recovery != 0) {
            heard.add(new Heard(batch.origin(), recovery));
        }
    }

    @Override
    public Items freeze() {
        List<Consumer<ByteWriter>> items = new ArrayList<>();
        long last = accepted;
        if (last > 0) {
            items.add(out -> out.u8(ACCEPTED).varint(last));
        }
        takenByOrigin.forEach((origin, number) ->
                items.add(out -> out.u8(TAKEN).varint(origin).varint(number)));
        heard.forEach(each -> items.add(out -> out.u8(HEARD).varint(each.origin).varint(each.recovery)));
        outbox.values().forEach(batch -> items.add(out -> batch.writeTo(out.u8(BATCH))));
        return Items.of(items, Consumer::accept);
    }

    @Override
    public void restore(ByteReader item) {
        switch (item.u8()) {
            case ACCEPTED -> accepted = item.varint();
            case TAKEN -> takenByOrigin.put((int) item.varint(), item.varint());
            case HEARD -> heard.add(new Heard((int) item.varint(), item.varint()));
            default -> keep((Carried) Body.read(item));
        }
    }
}
