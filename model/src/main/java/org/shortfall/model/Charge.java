package org.shortfall.model;

import java.math.BigDecimal;

/**
 * What a trade costs besides its price.
 *
 * @param kind tells it from the trade's other charges, which another report may state
 * @param currency empty for that of the trade's instrument
 * @param amount negative for a rebate, or for the interest that a seller receives
 */
public record Charge(String kind, String currency, BigDecimal amount) {
    /** The kind of no charge, but of the sum that a report implies for all of its trade's. */
    public static final String TOTAL = "total of charges";

    /** Every kind of fee begins so. One that is only this states no type. */
    public static final String FEE = "fee";

    public static final String INTEREST = "accrued interest";

    /** A venue rounds each part of a total to the cent. */
    public static final BigDecimal ROUNDING = new BigDecimal("0.05");

    /** Goes before the ExecID in the name under which a trade's charges are kept, or awaited. */
    public static final String OF = "charges of ";

    public Charge {
        Limits.name("a charge's kind", kind);
        Limits.optionalName("a charge's currency", currency);
        amount = Limits.amount(kind, amount);
    }

    /** Its kind, with all types of fee as one. */
    public String sort() {
        return kind.startsWith(FEE) ? FEE : kind;
    }
}
