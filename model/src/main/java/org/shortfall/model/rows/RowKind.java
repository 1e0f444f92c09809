package org.shortfall.model.rows;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.shortfall.model.Input;

/** The kinds of row, and their columns. */
public enum RowKind implements Layout {
    INSTRUMENTS(
            Inputs::instrument,
            "instrument",
            "kind price multiplier underlying strike expiry contract_margin long_rate short_rate option_rate move_down move_up"
                    + " liquid_quantity addon_rate max_move currency feed deliverable"
                    + " leverage class group offset spread_margin volatility interest_rate yield settles style"
                    + " expires_at max_quiet good_until span_series label stated_at"),
    SCENARIOS(
            Inputs::scenarios,
            "instrument down5 down4 down3 down2 down1 up1 up2 up3 up4 up5",
            "underlying_price stated_at"),
    ACCOUNTS(Inputs::account, "account", "method cash house_multiplier schedule stated_at complete"),
    POSITIONS(Inputs::position, "account instrument quantity", "book side price complete"),
    FILLS(Inputs::fill, "source sequence account instrument quantity price", "book time side"),
    BUSTS(
            ReportRows::bust,
            "source sequence fill_sequence account instrument quantity price fill_time",
            "fill_source book side time"),
    CORRECTIONS(
            ReportRows::correction,
            "source sequence fill_sequence account instrument quantity price fill_time new_quantity new_price",
            "fill_source book side time"),
    EXECUTIONS(ReportRows::execution, "source trade_date exec_id account side instrument quantity price", "book time"),
    EXECUTION_BUSTS(ReportRows::executionBust, "source trade_date exec_id account side ref_exec_id", "time"),
    EXECUTION_CORRECTIONS(
            ReportRows::executionCorrection,
            "source trade_date exec_id account side ref_exec_id quantity price",
            "instrument time"),
    CASH(Inputs::cash, "source sequence account amount", "currency side time purpose"),
    SPLITS(ActionRows::split, "source sequence instrument new_shares old_shares effective", ""),
    ADJUSTMENTS(
            ActionRows::adjustment, "instrument", "new_symbol strike multiplier deliverable old_price price effective"),
    SYMBOL_CHANGES(ActionRows::symbolChange, "instrument new_symbol", "effective type"),
    ALIASES(ActionRows::alias, "instrument alias", "effective"),
    DIVIDENDS(ActionRows::dividend, "source sequence instrument amount ex_time", "type pay_date"),
    EXERCISES(ActionRows::exercise, "source sequence account instrument quantity", "book time"),
    ASSIGNMENTS(ActionRows::assignment, "source sequence account instrument quantity", "book time"),
    EXPIRIES(ActionRows::expiry, "instrument price", "underlying_price"),
    OVERRIDES(ActionRows::override, "instrument price operator reason", "stated_at good_until"),
    RELEASES(ActionRows::release, "instrument operator reason", "stated_at"),
    UNBOOKED_REPORTS(DoubtRows::unbooked, "source cause", "trade_date exec_id account side instrument"),
    DISMISSALS(DoubtRows::dismissal, "operator reason", "account position terms scenarios gap stated_at"),
    BOOKINGS(DoubtRows::booking, "account position operator reason", ""),
    CONFIRMATIONS(ActionRows::confirmation, "instrument operator reason", "stated_at"),
    PRICES(Inputs::tick, "instrument price", "time good_until");

    @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
    private final Function<Fields, Input> reader;

    private final String required;
    private final String optional;

    RowKind(Function<Fields, Input> reader, String required, String optional) {
        this.reader = reader;
        this.required = required;
        this.optional = optional;
    }

    @Override
    public List<String> required() {
        return List.of(required.split(" "));
    }

    @Override
    public List<String> optional() {
        return optional.isEmpty() ? List.of() : List.of(optional.split(" "));
    }

    public Input read(Fields row) {
        return reader.apply(row);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
