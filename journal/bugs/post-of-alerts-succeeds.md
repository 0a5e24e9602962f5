# A POST of Alertmanager's routes to `/api/v1/alerts` got "success"

- **Found by** following a move from Mimir, whose `mimirtool alertmanager load` posts to that path.
- **How it showed.** The reply was a 200 with a list of alerts, so a script would believe that the routes were loaded.
- **Cause.** The four routes for the state of rules named no method, and so took all of them, DELETE too.
- **The same kind.** The calls that are always empty, such as `alertmanagers`, took a POST as if it had parameters for a read.
- **Fix.** They all take only GET.
- **Left.** Reads take their parameters by POST too, as clients expect. They refuse a body that is no form.
- **Test.** `TestNoRouteTakesAMethodThatItDoesNotCarryOut`, in each of the five routers. Package `routetest` reads the routes from the mux itself, by reflection, since a list beside it could miss one. It fails loudly if Go renames those fields.
