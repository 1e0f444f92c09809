package org.shortfall.margin.rules;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Reason;
import org.shortfall.model.Version;

/** A real market with some other marks. Each option has the vector that it would have if those marks came. */
public interface SupposedMarket extends Market {
    Market real();

    @Override
    default RiskVector vector(int option) {
        RiskVector standing = RiskVector.carriedOver(real(), this, option);
        return standing == null ? Market.super.vector(option) : standing;
    }

    @Override
    default @Nullable Membership groupOf(int riskClass) {
        return real().groupOf(riskClass);
    }

    @Override
    default List<Reason> doubts(int instrument) {
        return real().doubts(instrument);
    }

    @Override
    default Version version() {
        return real().version();
    }

    @Override
    default int today() {
        return real().today();
    }

    @Override
    default Map<String, HouseSchedule> schedules() {
        return real().schedules();
    }
}
