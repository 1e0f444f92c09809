package org.shortfall.model.rows;

import java.util.List;
import java.util.Locale;
import org.shortfall.model.Input;

/** The kinds of row, and their columns. */
public enum RowKind implements Layout {
    INSTRUMENTS(
            "instrument",
            "kind price multiplier underlying strike expiry contract_margin long_rate short_rate option_rate move_down move_up"
                    + " liquid_quantity addon_rate max_move currency feed deliverable"
                    + " leverage class group offset spread_margin volatility interest_rate yield settles"),
    SCENARIOS("instrument down5 down4 down3 down2 down1 up1 up2 up3 up4 up5", "underlying_price"),
    ACCOUNTS("account", "method cash house_multiplier"),
    POSITIONS("account instrument quantity", "book side price"),
    FILLS("source sequence account instrument quantity price", "book time side"),
    BUSTS("source sequence fill_sequence account instrument quantity price fill_time", "fill_source book side"),
    CORRECTIONS(
            "source sequence fill_sequence account instrument quantity price fill_time new_quantity new_price",
            "fill_source book side"),
    EXECUTIONS("source trade_date exec_id account side instrument quantity price", "book time"),
    EXECUTION_BUSTS("source trade_date exec_id account side ref_exec_id", ""),
    EXECUTION_CORRECTIONS("source trade_date exec_id account side ref_exec_id quantity price", "instrument time"),
    CASH("source sequence account amount", "currency side time"),
    SPLITS("source sequence instrument new_shares old_shares", "effective"),
    ADJUSTMENTS("instrument", "new_symbol strike multiplier deliverable effective"),
    SYMBOL_CHANGES("instrument new_symbol", ""),
    ALIASES("instrument alias", ""),
    DIVIDENDS("source sequence instrument amount ex_time", ""),
    EXERCISES("source sequence account instrument quantity", "book time"),
    ASSIGNMENTS("source sequence account instrument quantity", "book time"),
    EXPIRIES("instrument price", ""),
    OVERRIDES("instrument price operator reason", ""),
    RELEASES("instrument operator reason", ""),
    UNBOOKED_REPORTS("source cause", "trade_date exec_id account side instrument"),
    DISMISSALS("operator reason", "account position terms scenarios gap"),
    CONFIRMATIONS("instrument operator reason", ""),
    PRICES("instrument price", "time");

    private final String required;
    private final String optional;

    RowKind(String required, String optional) {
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
        return switch (this) {
            case INSTRUMENTS -> Inputs.instrument(row);
            case SCENARIOS -> Inputs.scenarios(row);
            case ACCOUNTS -> Inputs.account(row);
            case POSITIONS -> Inputs.position(row);
            case FILLS -> Inputs.fill(row);
            case BUSTS -> ReportRows.bust(row);
            case CORRECTIONS -> ReportRows.correction(row);
            case EXECUTIONS -> ReportRows.execution(row);
            case EXECUTION_BUSTS -> ReportRows.executionBust(row);
            case EXECUTION_CORRECTIONS -> ReportRows.executionCorrection(row);
            case CASH -> Inputs.cash(row);
            case SPLITS -> ActionRows.split(row);
            case ADJUSTMENTS -> ActionRows.adjustment(row);
            case SYMBOL_CHANGES -> ActionRows.symbolChange(row);
            case ALIASES -> ActionRows.alias(row);
            case DIVIDENDS -> ActionRows.dividend(row);
            case EXERCISES -> ActionRows.exercise(row);
            case ASSIGNMENTS -> ActionRows.assignment(row);
            case EXPIRIES -> ActionRows.expiry(row);
            case OVERRIDES -> ActionRows.override(row);
            case UNBOOKED_REPORTS -> DoubtRows.unbooked(row);
            case DISMISSALS -> DoubtRows.dismissal(row);
            case RELEASES -> ActionRows.release(row);
            case CONFIRMATIONS -> ActionRows.confirmation(row);
            case PRICES -> Inputs.tick(row);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
