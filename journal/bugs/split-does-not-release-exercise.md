# A split did not release the exercise that waited for it

- **Found by:** a tester of options (a model).
- **How it showed:** An exercise of 20 went on waiting after a split had made 10 contracts 20.
- **Cause:** Only the accounts that an input named were checked again.
- **Fix:** Any conversion or merger has all waiting deliveries checked. An epoch leaves its checks to the next input, since nobody acts on its receipt.
- **Test:** `DeliveryOrderTest.afterAWholeSplit`.
- **Wrong guess:** Asking was not enough. A receipt with answers waited only for the workers of the accounts that it named, and so lost the finding. It now waits for all in this case.
