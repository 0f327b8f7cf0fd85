package relay

import (
	"fmt"
	"reflect"
	"strings"
)

// getLimits returns the limits that are in force, which ReloadLimits may have changed since the start.
func (s *Server) getLimits() LimitsConfig {
	if reloaded := s.reloadedLimits.Load(); reloaded != nil {
		return *reloaded
	}
	return s.config.Limits
}

// ReloadLimits applies the [limits] of the configuration file, closes no connection, and logs the
// outcome. If the file is invalid, the limits stay as they are.
func (s *Server) ReloadLimits() (LimitsConfig, error) {
	config, err := LoadConfig(s.config.Directory)
	if err == nil && config.Domain != s.config.Domain {
		err = fmt.Errorf("domain is %s, but the running relay is %s", config.Domain, s.config.Domain)
	}
	if err != nil {
		s.options.Logger.Error("the configuration is not reloaded, and the previous limits stay in force", "error", err)
		return s.getLimits(), err
	}
	s.servicesMutex.RLock()
	defer s.servicesMutex.RUnlock()
	// A follower applies them when it becomes the leader.
	s.reloadedLimits.Store(&config.Limits)
	limits := s.getAdmissionLimits()
	if s.services != nil {
		s.services.gate.SetLimits(limits)
		s.services.mailboxes.SetQuotas(config.Limits.ChatQuotaBytes, config.Limits.UpdateQuotaBytes)
	}
	s.options.Logger.Info("limits reloaded", "accounts", limits.Accounts, "connections", limits.Connections)
	if options := listUnappliedOptions(s.config, config); len(options) > 0 {
		s.options.Logger.Warn("further changes of the configuration take effect at the next start", "options", strings.Join(options, ", "))
	}
	return config.Limits, nil
}

// listUnappliedOptions names the keys and tables that differ between two configurations, and that a reload does not apply.
func listUnappliedOptions(started, loaded Config) (options []string) {
	// Open sessions have told their clients this size.
	if loaded.Limits.MessageBytes != started.Limits.MessageBytes {
		options = append(options, "limits.message_bytes")
	}
	// Only the connections and the heap limit follow it at once.
	if loaded.Limits.MemoryBytes != started.Limits.MemoryBytes {
		options = append(options, "limits.memory_bytes (for buffers and caches)")
	}
	loaded.Limits = started.Limits
	for field, value := range reflect.ValueOf(started).Fields() {
		// The formatted values do not tell an empty list from a missing one.
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.IsExported() && name != "-" && fmt.Sprint(value) != fmt.Sprint(reflect.ValueOf(loaded).FieldByIndex(field.Index)) {
			options = append(options, name)
		}
	}
	return options
}
