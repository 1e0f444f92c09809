package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a FIX report states besides its fill, bust or correction. It follows a fill, and comes before the others.
 *
 * @param id that of the report
 * @param namesNoKind its instrument has only a name, which may be the root of the contract that was traded
 * @param busted what a bust says of its trade
 * @param order the one that it names; null if it names none and is no part of a spread
 * @param isOfSummary its charges are those of all the legs of a spread, and lie on this one
 * @param subject the instrument and side of an order's total, as some venues number their orders by instrument; or the
 *     figures of a capture, which may repeat its trade as a correction has left it; or the symbol, side and price of a
 *     summary whose legs are booked from it
 * @param legs the fills of this account that a summary stands for, if each is reported by itself
 * @param inPercent each {@linkplain Charge#sort sort} of its charges that is reckoned on the price; null if none is
 */
public record ReportDetails(
        ExecutionId id,
        boolean isOfTrade,
        List<Charge> charges,
        boolean namesNoKind,
        @Nullable Busted busted,
        @Nullable String order,
        boolean isOfSummary,

        @Added(since = Version.V7, dispensable = true) @Nullable
        ReportedFigures subject,

        @Added(since = Version.V7, dispensable = true) @Nullable
        List<DueLeg> legs,

        @Added(since = Version.V7, dispensable = true) @Nullable
        List<String> inPercent)
        implements Input.ForAccount {
    public static final int MOST_CHARGES = 32;

    /** Whatever is not stated is empty or zero. */
    public record Busted(String instrument, Quantity size, long price) {}

    /** Whatever the summary does not show is empty or zero. */
    public record DueLeg(String instrument, Quantity size, long price) {
        public static final DueLeg UNKNOWN = new DueLeg("", Quantity.ZERO);

        public DueLeg {
            Limits.whole("the length of a leg's instrument", instrument.length(), 0, Limits.MAX_NAME_LENGTH);
            size = size.abs();
        }

        public DueLeg(String instrument, Quantity size) {
            this(instrument, size, 0);
        }

        public DueLeg withoutPrice() {
            return new DueLeg(instrument, size);
        }

        public boolean mayBe(DueLeg other) {
            return withoutPrice().equals(other.withoutPrice())
                    && (price == other.price || price == 0 || other.price == 0);
        }
    }

    public ReportDetails {
        Limits.whole("the number of charges", charges.size(), 0, MOST_CHARGES);
        charges = List.copyOf(charges);
        Limits.whole("the number of legs", legs == null ? 0 : legs.size(), 0, ExecutionId.MOST_LEGS);
        legs = legs == null ? null : List.copyOf(legs);
        if (inPercent != null) {
            Limits.whole("the number of charges in percent", inPercent.size(), 0, MOST_CHARGES);
            inPercent.forEach(sort -> Limits.name("a charge's sort", sort));
            inPercent = List.copyOf(inPercent);
        }
        Limits.whole("the length of an order's id", order == null ? 0 : order.length(), 0, OrderFill.MAX_ORDER_LENGTH);
    }

    public ReportDetails(
            ExecutionId id,
            boolean isOfTrade,
            List<Charge> charges,
            boolean namesNoKind,
            @Nullable Busted busted,
            @Nullable String order,
            boolean isOfSummary) {
        this(id, isOfTrade, charges, namesNoKind, busted, order, isOfSummary, null, null, null);
    }

    /** For a report that names no order. */
    public ReportDetails(
            ExecutionId id, boolean isOfTrade, List<Charge> charges, boolean namesNoKind, @Nullable Busted busted) {
        this(id, isOfTrade, charges, namesNoKind, busted, null, false);
    }

    public boolean isInPercent(Charge charge) {
        return inPercent != null && inPercent.contains(charge.sort());
    }

    @Override
    public String account() {
        return id.account();
    }
}
