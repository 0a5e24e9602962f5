package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/corvane-telemetry/stemma/internal/node/adminapi"
	"github.com/corvane-telemetry/stemma/internal/node/quota"
	"github.com/corvane-telemetry/stemma/internal/sys/textfile"
)

// limitShare of the memory budget may hold the active series that a node counts.
const limitShare share = 8

// tenantLimitsCmd has a flag for each limit, whose key is in its tag.
type tenantLimitsCmd struct {
	Names    []string `arg:"" name:"name" optional:"" help:"The tenants. Without a limit to set, the command lists theirs, or everyone's."`
	Defaults bool     `help:"Set the limits of all tenants that have none of their own."`

	ActiveSeries             *string `limit:"active_series" placeholder:"N" help:"Series with a row in the last 20 minutes. Each limit also takes 'none', or 'default' to unset it."`
	RowsPerSecond            *string `limit:"rows_per_second" placeholder:"N" help:"Rows a second, through all nodes together."`
	BurstRows                *string `limit:"burst_rows" placeholder:"N" help:"Rows that a quiet tenant may send at once. The default is ten seconds' worth."`
	MaxGlobalSeriesPerMetric *string `limit:"max_global_series_per_metric" placeholder:"N" help:"Active series of one metric."`
	LabelsPerSeries          *string `limit:"labels_per_series" placeholder:"N" help:"Labels of one series."`
	LabelNameBytes           *string `limit:"label_name_bytes" placeholder:"N" help:"The length of a label's name."`
	LabelValueBytes          *string `limit:"label_value_bytes" placeholder:"N" help:"The length of a label's value."`

	DropSeries           []string `limit:"drop_series" placeholder:"SELECTOR" sep:"none" help:"Drop the rows that a selector matches as they arrive. Repeat it for several. They replace the earlier ones."`
	MetricRelabelConfigs *string  `limit:"metric_relabel_configs" placeholder:"FILE" help:"A file with a YAML list of Prometheus's relabelling rules, for each series that arrives."`
	DropLabels           []string `limit:"drop_labels" placeholder:"NAME" help:"Remove these labels from each series that arrives. They replace the earlier ones."`

	QuerySamples      *string `limit:"query_samples" placeholder:"N" help:"Samples that one query holds."`
	QuerySeries       *string `limit:"query_series" placeholder:"N" help:"Series that one query reads."`
	ConcurrentQueries *string `limit:"concurrent_queries" placeholder:"N" help:"Queries at once, on each node."`
	QueryTimeout      *string `limit:"query_timeout" placeholder:"DURATION" help:"One query's time."`
	BlockedQueries    *string `limit:"blocked_queries" placeholder:"FILE" help:"A file with a YAML list of queries to refuse. Each has a pattern, and may have 'regex: true' and a reason."`

	RuleGroups      *string `limit:"rule_groups" placeholder:"N" help:"Rule groups."`
	RulesPerGroup   *string `limit:"rules_per_group" placeholder:"N" help:"Rules in one group."`
	MinRuleInterval *string `limit:"min_rule_interval" placeholder:"DURATION" help:"The shortest interval of a rule group."`
	RuleOutageWait  *string `limit:"rule_outage_wait" placeholder:"DURATION" help:"How long rules wait for silent senders after an outage."`
}

// values returns the limits that the flags set or unset.
func (c *tenantLimitsCmd) values() (map[quota.Limit]quota.Value, error) {
	values := map[quota.Limit]quota.Value{}
	for field, flag := range reflect.ValueOf(c).Elem().Fields() {
		if limit := quota.Limit(field.Tag.Get("limit")); limit != "" && !flag.IsNil() {
			var err error
			if values[limit], err = limitValue(limit, flag.Interface()); err != nil {
				return nil, fmt.Errorf("--%s: %s", strings.ReplaceAll(string(limit), "_", "-"), strings.TrimPrefix(err.Error(), "line 1: "))
			}
		}
	}
	return values, nil
}

// limitValue returns the value of a flag, which is one string or a list.
func limitValue(limit quota.Limit, flag any) (quota.Value, error) {
	items, isList := flag.([]string)
	if !isList {
		items = []string{*flag.(*string)}
	}
	for i := range items {
		items[i] = strings.TrimSpace(items[i])
	}
	switch text := strings.Join(items, ","); {
	case strings.EqualFold(text, adminapi.UnsetLimit):
		return "", nil
	case strings.EqualFold(text, "none"):
		return limit.None(), nil
	case isList:
		list, _ := json.Marshal(items) // strings cannot fail
		return quota.ParseValue(limit, string(list))
	case limit == quota.RelabelRules || limit == quota.BlockedQueries:
		list, err := textfile.Read(text)
		if err != nil {
			return "", err
		}
		return quota.ParseValue(limit, string(list))
	default:
		return quota.ParseValue(limit, text)
	}
}

func (c *tenantLimitsCmd) Run(ctx context.Context, tenants *tenantsCmd) error {
	values, err := c.values()
	if err != nil {
		return err
	}
	if len(values) > 0 && c.Defaults == (len(c.Names) > 0) {
		return errors.New("give either tenants or --defaults, as in: stemma tenants limits acme --active-series 500000")
	}
	_, err = operate(tenants.operator, func(client *adminapi.Client) (adminapi.Limits, error) {
		if len(values) == 0 {
			return client.Limits(ctx, c.Names...)
		}
		return client.SetLimits(ctx, adminapi.LimitsChange{Tenants: c.Names, Defaults: c.Defaults, Values: values})
	})
	return err
}
