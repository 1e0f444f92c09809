package org.shortfall.ledger.market.prices;

import java.util.BitSet;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Tick;
import org.shortfall.protocol.ByteReader;

/** The prices set by hand whose {@code good_until} a recovery has ended, as it may have lost a later price. Each counts again once it is resent. */
public final class LapsedPrices implements Section {
    private final Sections state;
    private final BitSet lapsed = new BitSet();

    LapsedPrices(Sections state) {
        this.state = state;
    }

    public void onRecovery() {
        state.prices.manual.handPriced().forEach(id -> {
            lapsed.set(id);
            state.prices.manual.ticked(id);
        });
    }

    boolean has(int id) {
        return lapsed.get(id);
    }

    void forget(int id) {
        lapsed.clear(id);
    }

    /** Follows each firm-wide input that is saved or is a repeat. */
    public void after(Input input) {
        if (lapsed.isEmpty()) {
            return;
        }
        int id =
                FirmOrder.instrumentOf(input).map(state.names.instruments()::id).orElse(-1);
        if (id >= 0 && lapsed.get(id) && vouchesForMark(input, id)) {
            lapsed.clear(id);
            state.prices.manual.ticked(id);
        }
    }

    private boolean vouchesForMark(Input input, int id) {
        if (state.adjustments.of(id).override() != null) {
            return input instanceof PriceOverride;
        }
        return switch (input) {
            case Tick tick -> tick.goodUntilNs() != 0;
            case Instrument terms -> terms.risk().goodUntilNs() != null && state.prices.manual.isOpeningPrice(id);
            case InstrumentChange row -> row.risk().goodUntilNs() != null && state.prices.manual.isOpeningPrice(id);
            default -> false;
        };
    }

    @Override
    public Items freeze() {
        return Items.of(lapsed.stream().boxed().toList(), (id, out) -> out.varint(id));
    }

    @Override
    public void restore(ByteReader item) {
        lapsed.set((int) item.varint());
    }
}
