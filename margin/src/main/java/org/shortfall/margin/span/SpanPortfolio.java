package org.shortfall.margin.span;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.shortfall.model.Reason;

/** One account's net positions in contracts that SPAN files cover. */
public final class SpanPortfolio {
    private record Position(SpanContract contract, BigDecimal quantity) {}

    private final Map<Integer, Position> positions = new HashMap<>();
    private final Map<ClearingHouse, Map<String, CommodityPositions>> byHouse = new LinkedHashMap<>();

    /** The charges, and as reasons the spreads between commodities that may apply and are not implemented */
    public record Result(List<SpanCharge> charges, List<Reason> reasons) {
        public static final Result NONE = new Result(List.of(), List.of());
    }

    /** Replaces the position in an instrument. All the instruments of one commodity must be in one currency. */
    public void set(int instrument, SpanContract contract, int currency, BigDecimal contracts) {
        Position old = positions.remove(instrument);
        if (old != null) {
            count(instrument, old, currency, -1);
        }
        if (contracts.signum() != 0) {
            Position position = new Position(contract, contracts.stripTrailingZeros());
            positions.put(instrument, position);
            count(instrument, position, currency, 1);
        }
    }

    private void count(int instrument, Position position, int currency, int sign) {
        SpanContract contract = position.contract;
        Map<String, CommodityPositions> commodities = byHouse.computeIfAbsent(contract.house(), _ -> new TreeMap<>());
        CommodityPositions sums = commodities.computeIfAbsent(
                contract.commodity().code(), _ -> new CommodityPositions(contract, currency));
        sums.count(instrument, contract, position.quantity, sign);
        if (sums.periods.isEmpty()) {
            commodities.remove(contract.commodity().code());
        }
        if (commodities.isEmpty()) {
            byHouse.remove(contract.house());
        }
    }

    public boolean isEmpty() {
        return positions.isEmpty();
    }

    public Result margin() {
        if (isEmpty()) {
            return Result.NONE;
        }
        List<SpanCharge> charges = new ArrayList<>();
        Set<Reason> reasons = new TreeSet<>();
        byHouse.forEach((house, held) -> {
            InterCredits credits = new InterCredits(house, held, reasons::add);
            held.forEach((code, sums) -> charges.add(sums.risk().charge.withCredit(credits.of(code))));
        });
        return new Result(charges, Reason.join(List.of(), List.copyOf(reasons)));
    }
}
