package org.shortfall.protocol;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * Firm-wide inputs that another shard has accepted. A shard takes each origin's batches once, by their numbers, and its
 * receipt's number is that of the last one that it has taken.
 *
 * @param number greater than that of the origin's last batch, and no less than the microsecond at which it was accepted. A
 *     recovery moves it further on, so a shard that has lost the end of its journal does not use a number again
 * @param after the batch that must be taken first, or 0 if the origin has no earlier one left to send
 * @param version what the inputs meant at their origin. They wait until they would mean the same here
 * @param acceptedMicros when its origin accepted it. Before version 5 that is the number, which a fast clock leaves ahead
 * @param included oldest first for each input
 * @param notice a batch that opens or closes the deciding shard's {@link Notice} has no inputs
 */
public record Carried(
        int origin,
        long number,
        long after,
        Version version,
        long acceptedMicros,
        List<Input> inputs,
        List<IncludedAction> included,
        Notice.@Nullable Kind notice)
        implements Body {
    public Carried(
            int origin,
            long number,
            long after,
            Version version,
            long acceptedMicros,
            List<Input> inputs,
            List<IncludedAction> included) {
        this(origin, number, after, version, acceptedMicros, inputs, included, null);
    }

    public Carried(int origin, long number, long after, Version version, List<Input> inputs) {
        this(origin, number, after, version, number, inputs, List.of());
    }

    public Carried {
        acceptedMicros = version.has(RuleChange.BATCHES_HAVE_THEIR_TIME) ? acceptedMicros : number;
        Limits.whole(
                "the number of carried inputs",
                inputs.size(),
                notice == null ? 1 : 0,
                notice == null ? Records.MAX_INPUTS : 0);
        inputs = List.copyOf(inputs);
        included = version.has(RuleChange.CARRIED_WITH_THEIR_ACTIONS) ? List.copyOf(included) : List.of();
        if (!inputs.stream().allMatch(FirmOrder::isCarried)) {
            throw new InvalidInputException("only firm-wide inputs are carried between shards");
        }
    }

    public long acceptedNs() {
        return TimeUnit.MICROSECONDS.toNanos(acceptedMicros);
    }

    /** The same, as the oldest of its origin's outbox. A shard that has lost an earlier one can never get that again. */
    public Carried asOldest() {
        return new Carried(origin, number, 0, version, acceptedMicros, inputs, included, notice);
    }

    public List<IncludedAction> includedIn(int input) {
        return included.stream().filter(action -> action.input() == input).toList();
    }

    @Override
    public int inputCount() {
        return inputs.size();
    }

    @Override
    public void writeTo(ByteWriter out) {
        out.u8(CARRIED).varint(origin).varint(number).varint(after).varint(version.number());
        if (version.has(RuleChange.BATCHES_HAVE_THEIR_TIME)) {
            out.varint(acceptedMicros);
        }
        out.bytes(Smile.encode(inputs.toArray(Input[]::new)));
        if (version.has(RuleChange.CARRIED_WITH_THEIR_ACTIONS)) {
            out.bytes(Smile.encode(included.toArray(IncludedAction[]::new)));
        }
        if (notice != null) {
            out.bool(notice == Notice.Kind.CLOSE);
        }
    }

    static Carried read(ByteReader in) {
        int origin = in.count("a shard's number", Integer.MAX_VALUE);
        long number = in.varint();
        long after = in.varint();
        Version version = Activation.read(in).version();
        long acceptedMicros = version.has(RuleChange.BATCHES_HAVE_THEIR_TIME) ? in.varint() : number;
        List<Input> inputs = Smile.decodeList(in.bytes(), Input.class);
        List<IncludedAction> included = version.has(RuleChange.CARRIED_WITH_THEIR_ACTIONS)
                ? Smile.decodeList(in.bytes(), IncludedAction.class)
                : List.of();
        Notice.Kind notice = null;
        if (inputs.isEmpty() && version.has(RuleChange.FIRM_WIDE_INPUTS_NEED_NOTICE)) {
            notice = in.bool() ? Notice.Kind.CLOSE : Notice.Kind.OPEN;
        }
        return new Carried(origin, number, after, version, acceptedMicros, inputs, included, notice);
    }
}
