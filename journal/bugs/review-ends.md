# Review of two changed tests of Python's receives

The reviewer wrote neither the tests nor their changes, and judged them by reading, against [api.md](../../docs/api.md#python) and [the promises](../../docs/promises.md).

| test | verdict |
|---|---|
| `test_a_truncation_is_reported_though_its_receive_is_given_up` | As strict, and the old form was wrong. It demanded that a message whose send had succeeded be cut by a receive that was then withdrawn. The documents say that such a receive is as if never posted. The new form cuts the message on its arrival, also asserts that its sender is told, and keeps every other step and assertion. The old steps live on in `test_a_message_that_went_back_is_not_cut_by_a_receive_that_is_given_up`, which demands the whole message. |
| `receives_against_model.py` | As strict. A look inside a wait now only offers a message, and the added `done` accepts it, as the last step of a real wait does. It cannot skip a check: `done` is true whenever the look was. Seeds, steps and assertions are the same. The model never gives a wait up between the offer and its acceptance; the signals of `everything_at_once.py` do. |

## Bugs

| bug | class |
|---|---|
| [python_message_follows_end_rarely](python_message_follows_end_rarely.md) | a wrong test |
| [python_given_up_receive_hides_gap](python_given_up_receive_hides_gap.md) | wrong answer |
| [survive_loses_state_that_cannot_be_loaded](survive_loses_state_that_cannot_be_loaded.md) | lost data |
