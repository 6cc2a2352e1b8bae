//! The calls for a payroll over HTTP.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use ureq::http::Method;

use super::{Session, format_time};
use crate::http::{ApiRequest, RequestError};
use crate::record::{Call, DraftRow, PayrollDraft, PayrollProgress, compute_total};

const PAGE_LENGTH: usize = 250;

#[derive(Deserialize)]
struct RowPage {
    rows: Vec<DraftRow>,
}

impl Session<'_> {
    /// Records `draft` only if the cluster has confirmed its terms and every page.
    pub fn upload_draft(&mut self, draft: &PayrollDraft, replace: bool) -> Option<()> {
        let (start, path) = (self.get_time(), format_path(draft));
        let mut terms =
            json!({ "row_count": draft.rows.len(), "expected_total": compute_total(&draft.rows) });
        if let Some(time) = draft.execute_at {
            terms["execute_at"] = json!(format_time(time));
        }
        self.put_json(&format!("{path}?replace={replace}"), &terms)?;
        for (index, rows) in draft.rows.chunks(PAGE_LENGTH).enumerate() {
            let rows = rows.iter().map(|row| {
                json!({ "reference": format!("E{}", row.amount), "account": row.to, "amount": row.amount })
            });
            self.put_json(
                &format!("{path}/rows/{index}"),
                &json!({ "rows": Vec::from_iter(rows) }),
            )?;
        }
        self.record_calls(start, [Call::UploadDraft(draft.clone())]);
        Some(())
    }

    pub fn commit_draft(&mut self, draft: &PayrollDraft) {
        let (start, index) = (self.get_time(), draft.index);
        let allow_repeated_payee = draft.rows[1..].iter().any(|row| row.to == draft.rows[0].to);
        let path =
            format!("{}/commit?allow_repeated_payee={allow_repeated_payee}", format_path(draft));
        match self.send_request(ApiRequest::new(&path, Some(""))) {
            Ok(progress) => self.record_calls(start, [Call::ReadPayroll { index, progress }]),
            Err(RequestError::Conflict(problem)) => {
                self.record_calls(start, [Call::RefuseCommit { index, problem }]);
            }
            Err(error) => self.record_error(&path, &error),
        }
    }

    pub fn cancel_payroll(&mut self, draft: &PayrollDraft) {
        let start = self.get_time();
        self.request_progress(draft, "/cancel", Some(""));
        self.record_calls(start, [Call::CancelPayroll { index: draft.index }]);
    }

    pub fn read_payroll(&mut self, draft: &PayrollDraft) -> Option<PayrollProgress> {
        self.request_progress(draft, "", None)
    }

    pub fn read_payroll_rows(&mut self, draft: &PayrollDraft) -> Option<()> {
        let start = self.get_time();
        let path = format!("{}/rows?limit={}", format_path(draft), draft.rows.len());
        let RowPage { rows } = self.request(&path, None)?;
        self.record_calls(start, [Call::ReadPayrollRows { index: draft.index, rows }]);
        Some(())
    }

    fn request_progress(
        &mut self,
        draft: &PayrollDraft,
        suffix: &str,
        body: Option<&str>,
    ) -> Option<PayrollProgress> {
        let start = self.get_time();
        let progress = self.request(&(format_path(draft) + suffix), body)?;
        self.record_calls(start, [Call::ReadPayroll { index: draft.index, progress }]);
        Some(progress)
    }

    fn put_json(&mut self, path: &str, body: &Value) -> Option<IgnoredAny> {
        let body = body.to_string();
        let request = ApiRequest { method: Method::PUT, ..ApiRequest::new(path, Some(&body)) };
        self.send_request(request).inspect_err(|error| self.record_error(path, error)).ok()
    }
}

fn format_path(draft: &PayrollDraft) -> String {
    format!("/v1/accounts/{}/payrolls/month-{}", draft.payer, draft.index)
}
