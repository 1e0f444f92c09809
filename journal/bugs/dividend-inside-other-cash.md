# A dividend's payment that is netted with something else counts twice (open)

- **Found by:** the developer who fixed the plain case (a model).
- **How it shows:** A payment of 20,000 is loaded as cash less a fee of 25. Equity is 259,975 for 239,975, and statements then seem to lack just the dividend.
- **Cause:** A cash movement says nothing of what it is for, so only its amount can be compared.
- **What was tried:** The amount itself, the sum of all unpaid dividends, and whole rates of tax are recognised. Flagging any credit while a dividend is
  unpaid would flag most deposits of any account that holds many stocks. A fix needs the movement to state its purpose.
- **Test:** `faults/office/dividend_inside_other_cash.py`, which is expected to fail.
